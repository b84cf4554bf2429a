# `ipcs` could spin for ever

A model tester found this in 0.6.0.

**How it showed.** With 16,000 sets, 46 of 96 simultaneous listings never ended. Nor did any while a shard was lost (`lost-shard-hangs-ipcs`).

**Cause.** `ipcs` ignores errors and reads until the file's end, which never came after an error. A shared text was counted once for each reader, so texts were dropped early.

**Fix.** A text counts once, and equal listings share it. An error comes once, with a message, and then the file ends.

**Test.** `test_hundreds_of_open_listings_are_all_whole` in tests/clients/test_listings.py, and `test_a_shard_that_loses_both_copies_never_starts_again_in_silence` in tests/faults/loss_test.py.

**Cost, and what is left.** Over 64 MB of different listings that are open at once still cut the oldest short. `ipcs` then exits with 0, after the message.
