# A program without libpthread found the shim's `pthread_mutex_timedlock`

Found by the model tester `b5-clients`, in [an earlier fix](timed-wait-misses-post.md). On a glibc before 2.34, a weak reference was no longer null, and the call gave -1. It was never released.

**Cause.** The wrappers of timed locks were exported without a version.

**Fix.** They have only libc's versions, which such a reference does not name. `test_a_program_without_threads_finds_no_timed_locks` shows it.

**Cost.** A sanitizer that is linked into the program passes those wrappers by, and so gets no last try after a time-out.
