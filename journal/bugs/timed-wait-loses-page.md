# A handler made libc write the lock on which it slept

**Found by** a model tester.

**How it showed.** A process in `pthread_cond_timedwait` or `pthread_mutex_timedlock`, beside a timer, lost a released page in 23 of 24 crashes.

**Cause.** The kernel ends a timed wait after any handler, and an untimed one after a handler without `SA_RESTART`. libc then stores to the lock before it sleeps again.

**Fix.** The shim waits again on the view, unless the word may be a semaphore, whose caller must get EINTR (`outlasts_handlers`). It knows a semaphore by its shape, which it reads with a futex call so that any sandbox allows it. Marking semaphores in wrappers was rejected: a call that went round a wrapper would lose its EINTR.

**Test.** `test_nor_does_one_that_libc_would_begin_again` in `clients.idle_waits`.

**Cost.** At most one more system call after a handler.

**What is left.** In a static or musl program, nothing tells libc's waits from the program's own. That stays in [futex-wait-loses-page](futex-wait-loses-page.md#what-is-left).
A model tester also found that a condition variable was taken for a semaphore if the `int` after it was 128. The shape now includes a count of waiters that is not 0, and the test has that `int`. Other data can still match.
