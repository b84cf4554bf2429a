# A dead spread worker's write overwrote the next lock holder's

**Found by** a model tester, who stalled the starting node for 1.5 s and killed a worker that held a `SEM_UNDO` lock.

**Cause.** A fatal signal ends a call that the filter holds, while the stand-in has yet to make it.

**Fix.** The host's agent notes each open call that moves data, and drops any new one whose thread is dying. A process that leaves with one open is held, ahead of its undo, until a fence has come back from the stand-in. The worker's later System V calls wait likewise.

The fence passes the runner and the queue of signals by, since a relay's exit can wait behind the held one. A stand-in that has been killed cannot answer, so its agent does. A stopped one is woken if its worker is ending.

**Test.** `test_a_dead_writers_last_write_comes_before_its_lock_is_free` in `spread.order`.

**Cost.** A look in `/proc` for each forwarded write, or read of a pipe. Such an exit waits through the origin's stall, or until its expulsion.

**What is left.** Neither of these was tried.

- A process that has made no System V call is not held. It has no exit word, so it would hold every exit on its node.
- If the host fails, the undo follows its expulsion, which does not wait for a stalled stand-in.
