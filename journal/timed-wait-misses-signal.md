# `pthread_cond_timedwait` can time out although another node signalled in time

Found by reading, as the rest of [timed-wait-misses-post](timed-wait-misses-post.md), and then shown: beside 200 attached threads, signals that came 2 to 8 ms before the deadline were missed.

**Cause.** The wake-up comes only once the agent has found the sleeper and fetched the page. After a time-out, libc leaves the queue, passes on any signal that was its due, and gives ETIMEDOUT.
The caller then holds the mutex, so one that tests its predicate again, as POSIX asks, sees the change. Static programs are not affected, since their futex calls pass the shim.

**Still open.** A condition variable has nothing to try once more. These were weighed, and none was built:

| Way | Fault |
|---|---|
| Report the first time-out as a spurious wake-up | A caller that computes a new deadline each time never times out. |
| Do so if the variable shows a signal since the wait began | It reads libc's private layout, and one signal would end several waits. |
| Wait past the deadline | Every time-out is late, and no margin is enough. |

**Test.** `test_no_wait_times_out_on_a_condition_that_another_node_signalled_in_time`, an expected failure.
