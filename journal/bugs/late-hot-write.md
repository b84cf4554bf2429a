# A write to a hot page landed after its process's death was seen

**Found** while fixing [a process that SIGKILL did not end](unkillable.md).

**How it showed.** A process was killed at a hot page while its node was cut off. Its parent saw it end, and another node read the page. When the cut healed, the page changed.

**Cause.** The agent lets a killed thread die after 600 ms without an answer, and its command could still run at any later time.

**Fix.** A remote execution runs within 500 ms of being sent, or never. Each step now has a `Moment`: its epoch, and the steady clock of that epoch's head. A shard puts it in its answers, and a command carries the latest that its node has heard,
which must lie before the sending. The shard declines the command if it comes to run later, or under another head. Parked threads are held to the same limit.
So no two clocks have to agree, which is why the idea was first dismissed. A thread whose command was declined after a long wait fetches the page, so a slow path cannot starve it.

**Tests.** `test_a_process_that_died_during_a_cut_stores_nothing_later` in `memory.pinned`. `Parking.AJourneyThatWasHeldUpChangesNothing` and `ANewHeadRunsNoJourneyThatWasTimedByTheOldOne` in `unit.pages`.

**Cost.** Each entry of a chain is 12 bytes longer. A node that has heard nothing from a hot page's shard for half a second, or since its epoch changed, needs two more round trips once.
