# A sleeper that was signalled as its object was removed got EINVAL

**Found by** the model tester `t-core`, as a regression from [alarm-jump-loses-message](alarm-jump-loses-message.md). After `kill` and then
`IPC_RMID`, up to half of the workers got EINVAL, where Linux gives EINTR or EIDRM.

**Cause.** EIDRM is withheld from a stopped thread, which calls again. That check also refused a thread whose handler was due, so it ran the
handler and called again on a dead id.

**Fix.** EIDRM takes nothing, so only a stop or a death withholds it.

**Test.** `Withdrawal.ASleeperWhoseHandlerIsDueSeesTheRemoval`. **Cost.** None.
