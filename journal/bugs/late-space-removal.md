# A read-only `space list` destroyed messages sent since a recovery

Found in 0.4.0 by the model tester `leads`. After shard 0 was lost and `accept-loss` had run, a job in a named space went on for
20 s. Then `keyspan space list` made all its queues vanish.

**Cause.** The new directory queues the removal of the old one's spaces when it is made, but a shard hands out jobs only in a
step, and had none until somebody called it.

**Fix.** The head of a shard that is born again takes a first step by itself, for its keeper. If it fails first, the next head
does.

**Test.** `test_accept_loss_removes_the_spaces_of_a_lost_directory_by_itself` in tests/cli/test_recovery.py.

**Cost.** Nothing measurable.
