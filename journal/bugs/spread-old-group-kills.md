# A SIGKILL for a spread worker's old group ended it after `setsid`

**Found by** reading. `killpg(getpgid(worker))` also hit the master's own group.

**Cause.** Its stand-in stayed in the old group.

**Fix.** Before the worker's call goes on, the stand-in moves to a group that its witness leads. Signals for the worker's new group still find no group at the origin, and pass the stand-in by as before. One for the witness's group goes to the new group too.

**Test.** The job `a_worker_that_leaves_its_group_gets_only_the_new_ones_signals` and the next in `spread.order`.

**Cost.** A round trip for each such call.

**What failed.** We first had the stand-in repeat the very call. A model tester showed that the new group's own signals then went by way of the stand-in. So `timeout -s KILL` killed every descendant, a stopped worker's child could not wake it, and the sender's pid was lost. `a_workers_new_group_signals_only_itself_and_names_the_sender` guards that.
The witness's group is in the old session, so its orphaning hung up a stopped worker that had called `setsid`. The stand-in now drops that SIGHUP. Dropping the SIGCONT too lost a real one that had merged with it, so the worker still runs again.

**What is left.** The stand-in stays in these cases. None was tried.

- A child remains in the old group. One process cannot stand in for two groups, so that needs a second stand-in.
- The worker calls `setsid` with a terminal, which would stop a stand-in in the background.
- It joins a child's group.
- It has no forwarded file but fast pipes. Its calls are not held, since a handler could then give them EINTR.
