# A suspected node's late end replaced a later caller's pid

Inquiries [have been deleted](../decisions/three-hops.md). A set waits only for suspected nodes, a fork waits to be counted, and a segment asks only for a recount.

**Found by** CI, on a machine that ran ten times slower than usual: `test_detach_is_seen` saw `shm_lpid` name a process that had ended before the last `shmat`.

**Cause.** The test's cut of 100 ms lasted until the node was suspected. A `shmat` asks the other sharers' nodes for ends that they have yet to report, but it waited for no suspect. So it ran, and the end came after it.
A `semop` that asks only for the sake of `GETPID` did the same. Both are as old as [the questions](../decisions/ordering-ends.md). With a cut of 0.8 s they fail every time, on an idle machine.

**Wrong guesses.** We first suspected the latest changes to `shm_lpid` and to listings.

**Fix.** Both wait until the suspect answers or is expelled. Nothing less is exact: a late end may have come before the call or after it, and the home cannot tell which.

**Tests.** `Witnesses.ASuspectsEndGoesBeforeALaterSemopOrAttach`, and the two `test_the_last_pid_is_the_later_*` of `tests/clients/test_ends.py`.

**Cost.** After a crash, `shmat` of a segment that the dead machine had attached waits for its lease, in place of 0.2 s. So does a `semop` beside its adjustments, while the set has questions to spend.

Two tests of `tests/memory/test_pinned.py` started a program during a sharer's cut, under a lease of a minute. It now attaches before the cut, and acts during it.

**What is left.** As before, a `shmdt`, a fork, and a call on an object that has spent its questions ask nobody first, and the agent logs a last pid that could be wrong. That is part of [two-ends-order](two-ends-order.md).
