# A process that was killed in a mere read held up its undo until a cut healed

**Found by** the model tester `b4-core`. A process waited in `IPC_STAT`, `MSG_INFO` or a look-up during a minority's cut. Once it was killed, its parent's `wait` hung, and so did its node's calls on every healthy set where it had used `SEM_UNDO`.

**Cause.** [The fix for receivers](dead-sleeper-blocks-healthy-sets.md) let an undo pass no other call.

**Fix.** At a process's end its reads and look-ups are withdrawn, and nothing waits for them.

**Test.** `Withdrawal.ADeadProcessHoldsUpItsUndoOnlyWithACallThatChangesSomething`. **Cost.** None.

**What is left** is `dead-caller-holds-undo`: a call that may change something, such as a `semop` or `msgsnd`, at a silent home. Its expected failure is `test_a_death_in_a_call_at_a_silent_home_holds_up_no_other_set`.

**Why it stays.** A call that left during the cut may yet land, and its node cannot call it back. If the undo passed it, the lock's next holder could see the call take effect after its caller's death. Only a `semop` that its node knew to be asleep
could be left behind, as a receive is. Homes do not report that, and it would cost a packet for every sleep. It was not built.

**Since then,** [held calls](../decisions/held-calls.md) have ended `dead-caller-holds-undo`. A process's end now begins only after its call, so nobody else waits for that call.
