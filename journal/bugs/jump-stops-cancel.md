# A jump out of msgrcv made a thread deaf to cancellation

**Found by** a model tester.

**How it showed.** After an alarm and `siglongjmp`, a thread could not be cancelled in `sem_wait` or `pthread_cond_wait`.

**Cause.** The thread still counted as inside a System V call, and libc's waits sleep in the shim's code, so the guard deferred the cancellation.

**Fix.** libc's own calls count as outside (`LibcsOwnCall`). A wait acts on a cancellation that was deferred on its way in.

**Test.** `a_wait_is_cancelled_after_a_jump_out_of_msgrcv` in `memory.libc_waits`.

**Cost.** One exchange for each futex call.
