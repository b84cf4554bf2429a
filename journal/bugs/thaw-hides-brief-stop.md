# A brief stop after a thaw left a `semop` asleep

**Found by** a model tester.

**Cause.** For 2 s after a thaw, every wake with no visible reason counted as the freezer's.

**Fix.** The freezer wakes a thread once. That excuse now ends for each thread when its call has been parked, or when a sweep finds it in state S.

**Test.** `test_a_brief_stop_just_after_a_thaw_interrupts_a_semop`.

**Cost.** A few reads of `/proc` for each thread after a thaw.

**What is left.** An ioctl gets one interrupt, and during a freeze the freezer has used it. SIGCONT removes a pending SIGSTOP and leaves nothing in the kernel to read, so a stop between two of the agent's looks is then unseen.
Only a BPF hook on every signal of the machine would see it. That was not built.

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
