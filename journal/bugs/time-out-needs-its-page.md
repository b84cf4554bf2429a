# A timed lock died of SIGBUS when its holder's node had crashed

Found by the model tester `b5-clients`, in [an earlier fix](timed-wait-misses-post.md). A `pthread_mutex_timedlock` of 4 s hung for 35 s, and then killed its process. It was never released.

**Cause.** After a time-out the shim tries the lock once more, and the crash had lost its page.

**Fix.** A system call reads the lock first. If the page is lost, the wait gives ETIMEDOUT. `test_a_timed_lock_whose_page_is_lost_meanwhile_times_out` shows it.

## Still open: the time-out is late
It waits for its page through a cut, and up to `pages.lost_wait_ms` after a crash. The program also gets the message about a lost page, without the signal.

No fix keeps the answer right. Take two runs in which the holder's node has the right to write the page, and is then out of reach. In one the holder unlocks before the deadline, which is a plain store, and in the other it does not.
The waiter's node sees the same in both. So an ETIMEDOUT on time in the second is also given in the first, where it is wrong. P0 lets a fault delay a call, and not change its answer.
Nor can the unlock be made to wait for the waiter's node: the holder needs that same right to write the data beside the lock.

`memory.time_outs` has the two runs. The second is an expected failure. Without the last try it passes, and the first fails.
