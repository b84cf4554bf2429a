# A killed receiver held up its node's other processes until a cut healed

**Found by** the model tester `t3-core`. A process slept in `msgrcv` on a queue whose copies were all cut off. Once it was killed, its node's calls hung on every healthy set where it had used `SEM_UNDO`.

**Cause.** [An undo waits](../decisions/overdue-ends.md) for its process's calls, so that a lock is not passed on before its holder's last call lands. It also waited for a receive, which can do nothing once it is withdrawn.

**Fix.** A receive that has not claimed is left behind. The barrier still waits for its withdrawal, but only until that is overdue.

**Test.** `Withdrawal.ADeadReceiverWhoseHomeIsSilentHoldsUpNoUndoUnlessItHasClaimed`. **Cost.** None.

**What went wrong.** The first form of this fix [let a stream of deaths stall the node](killed-receivers-stall-node.md).

**What is left.** The undo still waits for a `semop` or a `msgsnd` at a silent home. Either may have taken effect or be about to, and the node cannot tell. That is time alone.
