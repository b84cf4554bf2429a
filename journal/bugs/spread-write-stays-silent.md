# A spread worker stayed silent though it had written to its pipe

Found by the model tester `pages`. The worker wrote "done", a neighbour's `msgsnd` followed, and a crash lost all 1,024 pages.

**Cause.** A silence ended at the kernel's `sys_enter` tracepoint. A call that a seccomp listener answers never passes it.

**Fix.** A second hook watches `sys_exit`, and each question first looks for a thread that is in a call.

**Test.** `test_a_silence_ends_without_a_call_that_enters_the_kernel[answered-call]`.

**Cost.** While the hooks are attached, every system call of the machine runs two in place of one. That was not timed.
