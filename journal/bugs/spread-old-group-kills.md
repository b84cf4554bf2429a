# A SIGKILL for a spread worker's old group ended it after `setsid`

**Found by** reading.

**Cause.** Its stand-in stayed in the old group.

**Fix.** The stand-in makes the worker's `setsid` or `setpgid(0, 0)` first, and gets a new witness. All is then as if the call had come before the `exec`.

**Test.** The job `a_worker_that_leaves_its_group_gets_only_the_new_ones_signals` in `spread.order`.

**Cost.** A round trip for those calls.

**What is left** is part of `spread-stand-in-shows`. The stand-in stays if a child does, since that still needs the old group's signals. And the calls are not held for a worker with no forwarded file, since it is not traced, and a handler could give them EINTR.
