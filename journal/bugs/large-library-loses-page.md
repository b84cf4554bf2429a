# A libc that was far from the shim kept its own waits

**Found by** a model tester.

**How it showed.** With a 2.5 GB array in a library, sleepers lost 17 of 18 released pages.

**Cause.** A jump from libc reaches 2 GB. When it did not reach the shim, the tracer left libc alone and said nothing.

**Fix.** The process is then traced at every call, as one with a library of inline calls is. Detours in a new mapping near libc were rejected, since there may be no room there either.

**Test.** `test_nor_does_one_in_a_libc_that_is_far_from_the_shim` in `clients.idle_waits`.

**Cost.** Each system call of such a process stops twice, and it cannot attach a segment under a debugger.
