# A timed lock died of SIGBUS when its holder's node had crashed

Found by the model tester `b5-clients`, in [an earlier fix](timed-wait-misses-post.md). A `pthread_mutex_timedlock` of 4 s hung for 35 s, and then killed its process. It was never released.

**Cause.** After a time-out the shim tries the lock once more, and the crash had lost its page.

**Fix.** A system call reads the lock first. If the page is lost, the wait gives ETIMEDOUT. `test_a_timed_lock_whose_page_is_lost_meanwhile_times_out` shows it.

**Cost.** Such a time-out is still late: it waits for its page through a cut, and up to `pages.lost_wait_ms` after a crash. Until then nobody knows whether the lock was freed in time, so an earlier ETIMEDOUT could be wrong.
The program also gets the message about a lost page, without the signal.
