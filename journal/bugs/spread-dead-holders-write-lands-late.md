# A dead spread worker's write overwrote the next lock holder's

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). A killed thread stays in its call until that is answered, and the stand-in begins no call once the worker's node may have been expelled. `test_a_crashed_workers_last_write_never_lands_after_its_lock_is_free` in `spread.suite` failed before.

That left a regression. If root killed the runner, its end aborted its FUSE connection. If root stopped the node, that gave up on stuck programs after 3 s. Either way the undo could come before the lease's end.
So the runner leaves a copy of its device in a socket that the agent shares, and takes it back when it means to disconnect. After any other end, the agent keeps it until each open call is answered or past its deadline. The threads stay in their calls meanwhile, as after a crash. A stop waits as long.
The same test covers both ways. It costs the agent one descriptor for each guest.

The rest of this page is about 0.7.0.

**Found by** a model tester, who stalled the starting node for 1.5 s and killed a worker that held a `SEM_UNDO` lock.

**Cause.** A fatal signal ends a call that the filter holds, while the stand-in has yet to make it.

**Fix.** The host's agent notes each open call that moves data, and drops any new one whose thread is dying. A process that leaves with one open is held, ahead of its undo, until a fence has come back from the stand-in. The worker's later System V calls wait likewise.

The fence passes the runner and the queue of signals by, since a relay's exit can wait behind the held one. A stand-in that has been killed cannot answer, so its agent does. A stopped one is woken if its worker is ending.

**Test.** `test_a_dead_writers_last_write_comes_before_its_lock_is_free` in `spread.order`.

**Cost.** A look in `/proc` for each forwarded write, or read of a pipe. Such an exit waits through the origin's stall, or until its expulsion.

**What is left.** Neither of these was tried.

- A process that has made no System V call is not held. It has no exit word, so it would hold every exit on its node.
- If the host fails, the undo follows its expulsion, which does not wait for a stalled stand-in.
