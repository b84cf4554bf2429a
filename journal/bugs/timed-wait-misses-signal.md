# `pthread_cond_timedwait` timed out although another node had signalled in time

Found by reading, as the rest of [timed-wait-misses-post](timed-wait-misses-post.md), and then shown: beside 200 attached threads, signals that came 2 to 8 ms before the deadline were missed.

**Cause.** The wake-up comes only once the agent has found the sleeper and fetched the page. After a time-out, glibc from 2.25 on leaves the queue, passes on any signal that was its due, and gives ETIMEDOUT.
Static programs were thought to be safe, since their futex calls passed the shim. [They were not](static-wait-misses-signal.md).

**Fix.** The shim notes the waiter's place in the variable's queue. After a time-out it returns 0 if every waiter of that place's group has been signalled, and a signal is still unclaimed or the group has closed. It only reads the variable.
glibc 2.41 changed the layout and its units, and distributions have taken those patches into older versions, so two expired waits on private variables tell which is in use. An unknown layout keeps libc's answer.

**Tests.** The condition case of `test_no_wait_times_out_on_a_lock_that_another_node_freed_in_time`, and `test_a_condition_ends_as_many_timed_waits_as_it_signalled`, which holds the wake-up back by signalling a copy. One of `clients.old_libc` does that with glibc 2.28.
The same program also gave the right answers with 2.17, 2.34 and Debian's 2.41.

**Cost.** Two system calls at such a time-out. A signal that is being delivered just as several waits time out can end more than one, which POSIX allows.

| Way | Fault |
|---|---|
| Report the first time-out as a spurious wake-up | A caller that computes a new deadline each time never times out. |
| Do so if any signal has come since the wait began | One signal would end all of a group's waits, with no race. |
| Wait past the deadline | Every time-out is late, and no margin is enough. |
| Let libc judge, by an expired wait on a copy | The copy can hold the variable's inner lock, and the wait would hang. |
| Make `pthread_cond_signal` wait until all nodes have woken their sleepers | Every signal would cost a message to each node, and wait for one that is silent. |
