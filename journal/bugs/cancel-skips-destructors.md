# A thread that was cancelled in a detour ran no destructor

**Found by** a model tester.

**How it showed.** 9 of 180,000 cancellations in `sem_timedwait` skipped them.

**Cause.** The detours from libc to the shim had no unwind information.

**Fix.** Each detour has a fixed size, and ends with its place in libc. One unwind entry for them all computes that word's address from the instruction's.

**Test.** `a_wait_unwinds_from_each_instruction` in `memory.libc_waits`.

**Cost.** The shim is 26 KB larger, and a process with a segment has a few more private pages.
