# One ipcs stopped every shmat of a segment whose processes kept forking

Inquiries [have been deleted](../decisions/three-hops.md). A set waits only for suspected nodes, a fork waits to be counted, and a segment asks only for a recount.

**Found by** the model tester `t3-core`, with no fault: `shmat` hung for 6 s at 400 forks a second. It came with [our own fix](six-hearings.md).

**Cause.** An `IPC_STAT` that has been overtaken bars later attaches, so that the ends that can overtake it run out. With forks they never do, and the bar stayed.

**Fix.** An attach is barred only until the next fork. With no fork, the bar ends by itself.

**Not chosen.** Lifting the bar every few rounds would let a job that only attaches and detaches starve the `IPC_STAT`.

**Test.** `Witnesses.AnAttachPassesACallThatForksKeepOvertaking`.

**Cost.** Beside both forks and attaches, an `IPC_STAT` can wait longer.
