# A slow agent carried out a stopped thread's call

**Found by** us, by reading [the summons](late-semop.md).

**Cause.** A home takes every call that follows a node's claim, or its answer to a summons, for one whose thread ran after that. But the call could have lain in its slot since before, while its thread was stopped and others acted on that.

**Fix.** If a call began before the node's last claim or answer, the agent looks at its thread first, and hands a stopped, frozen or dying one's call back. A thread that a debugger holds was let through [at first](held-call-follows-claim.md).

**Test.** `HaltedCaller.ItsCallDoesNotFollowAnothersClaim`. A test that paused a real agent passed without the fix: a continued agent's wait ends with no events, so it reads its slots first. It takes a stall in the middle of a turn.

**Cost.** One reading of `/proc` for a call that crosses another's claim.
