# A process that was killed in a mere read held up its undo until a cut healed

**Found by** the model tester `b4-core`. A process waited in `IPC_STAT`, `MSG_INFO` or a look-up during a minority's cut. Once it was killed, its parent's `wait` hung, and so did its node's calls on every healthy set where it had used `SEM_UNDO`.

**Cause.** [The fix for receivers](dead-sleeper-blocks-healthy-sets.md) let an undo pass no other call.

**Fix.** At a process's end its reads and look-ups are withdrawn, and nothing waits for them.

**Test.** `Withdrawal.ADeadProcessHoldsUpItsUndoOnlyWithACallThatChangesSomething`. **Cost.** None.

**What is left** is `dead-caller-holds-undo`: a call that may change something, such as a `semop` or `msgsnd`, at a silent home. Its expected failure is `test_a_death_in_a_call_at_a_silent_home_holds_up_no_other_set`.
