# Senders to a full queue got ENOMEM in place of sleep

A model tester found this in 4008f3ef. No release had it.

**Cause.** That commit charged sleeping senders' texts to the node's memory. The quota used the same figure, so a job near its quota could not block.

**Fix.** A quota counts only stored messages.

**Test.** `test_senders_to_a_full_queue_block_though_their_texts_exceed_the_quota` in tests/clients/test_space_limits.py.

**Cost.** None.
