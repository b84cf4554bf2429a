# A SIGKILL for a spread worker's old group ended it after `setsid`

**Found by** reading. `killpg(getpgid(worker))` also hit the master's own group.

**Cause.** Its stand-in stayed in the old group.

**Fix.** Before the worker's call goes on, the stand-in moves to a group that its witness leads. Signals for the worker's new group still find no group at the origin, and pass the stand-in by as before. One for the witness's group goes to the new group too.

**Test.** The job `a_worker_that_leaves_its_group_gets_only_the_new_ones_signals` and the next in `spread.order`.

**Cost.** A round trip for each such call.

**What failed.** We first had the stand-in repeat the very call. A model tester showed that the new group's own signals then went by way of the stand-in. So `timeout -s KILL` killed every descendant, a stopped worker's child could not wake it, and the sender's pid was lost. `a_workers_new_group_signals_only_itself_and_names_the_sender` guards that.
The witness's group is in the old session, so its orphaning hung up a stopped worker that had called `setsid`. The stand-in now drops that SIGHUP. Dropping the SIGCONT too lost a real one that had merged with it, so the worker still runs again.

A stand-in whose worker calls `setsid` also gives up its controlling terminal, so that it can still use that from the background.

## A second stand-in
At first the stand-in stayed if a child remained in the old group, or the worker joined a child's group, since one process cannot stand in for two groups.
Now it first starts a *deputy*, which has no files and stays in the old group. The agent treats it as it does an heir: it flushes its signals, watches it for SIGSTOP and SIGKILL, and has it send the children's `kill(0)`. Its signals join the worker's one queue, so they keep their order.
The deputy begins before the stand-in leaves, so no signal is missed. One that both have had merges in the deputy.

**Tests.** The job `a_worker_leaves_its_child_in_the_old_group` and the next two in `spread.order`.

**Cost.** One more process on the starting node, only for such a worker.

By reading, two differences stay. A real-time signal for the group can come twice if it arrives just as the deputy begins, as it can for an heir. And the deputy has no parent in its session, so the old group can be orphaned sooner than on Linux, which hangs up its stopped members.

Refusing the call with EPERM would have been worse than the bug. Programs such as `timeout` ignore that result and later signal their own group, which would then be the whole job's.
