# A busy segment's status could miss an exit

Inquiries [have been deleted](../decisions/three-hops.md). A set waits only for suspected nodes, a fork waits to be counted, and a segment asks only for a recount.

**The wait under "Cost" is fixed.** From the second round on, the home counts a fork at once but keeps its answer, and `fork` waits for that answer for up to 0.2 s. So forks pause for a round, and agents need not know of rounds.
The test is `Witnesses.AProcessThatForksWheneverItCanDoesNotKeepACallWaiting`.

**Found by** the authors of 0.4.0, who listed it. `IPC_STAT` asks every node that maps the segment which processes have ended, and asks again
if a count changes meanwhile. After six rounds it answered anyway, with a line in the log.

**Fix.** It asks until one round is undisturbed. From the second round on it bars later `shmat` calls, as a call on a set does. Counting a
segment's pages or finding its sharers no longer counts as a disturbance.

**Test.** `Witnesses.ACallOnASegmentIsHeardAsOftenAsForksOvertakeIt`.

**Cost.** The kernel has made a fork before Keyspan hears of it, so forks cannot be barred. While the segment's processes fork or end more than
once a round trip, its `IPC_STAT` waits; one was seen to wait out a storm of 4 s. To bound that, agents would have to stop reading fork events
while a round is open. That was not built.
