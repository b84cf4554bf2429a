# `accept-loss` waited 90 s and failed after several `forget`s

**Found by** a model engineer, before any release, from a report that the command once took 90 s. It came with the fix of [accept-loss-returns-early](accept-loss-returns-early.md).

**Cause.** The command accepted the shards that were lost as it began, and then waited until none was lost. `forget` returns before the council acts, so the last of several could lose more shards meanwhile. Nobody had accepted those.

**Fix.** The command repeats its word at each look, and counts every shard that it has accepted. That is the same as running it a moment later.

**Test.** `test_accept_loss_also_takes_shards_that_are_lost_while_it_waits` in tests/cli/test_recovery.py.

**Cost.** None.
