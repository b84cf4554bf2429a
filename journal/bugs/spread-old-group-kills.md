# A SIGKILL for a spread worker's old group ends it after `setsid`

**Found by** reading. This bug is open.

**Cause.** Its stand-in stays in the old group.

**Fix.** We had the stand-in make the worker's `setsid` or `setpgid(0, 0)` too, with a new witness, and then undid that. A model tester showed that the new group's own signals then went by way of the stand-in. So `timeout -s KILL` killed it and with it every descendant, a stopped worker's child could not wake it, and the sender's pid was lost. Those are commoner than this bug.

**Test.** The job `a_worker_that_leaves_its_group_gets_only_the_new_ones_signals` in `spread.order` is expected to fail. `a_workers_new_group_signals_only_itself_and_names_the_sender` guards what the attempt broke.

**Cost.** None.
