# `sem_timedwait` timed out although another node had posted in time

Found by the model tester `t3-clients`, with no fault. Beside 900 idle attached processes, a post came 430 ms before the deadline and the wait gave ETIMEDOUT. Longer waits woke up to a second late.

**Cause.** The agent [searches for sleepers](../decisions/futexes-across-nodes.md) when a page leaves. If it had found none lately, it first rested 100 times as long as a search takes, without limit. And after a time-out
libc does not look at the word again, so any late wake-up could become a wrong answer.

**Fix.** The rest is at most 50 ms, or three times a search's cost. The tester's waits then woke within 44 ms. After a time-out in a segment, the shim tries a semaphore, a mutex or a read-write lock once more. A wait that
passes the shim, as a static program's does, ends as woken if its word has changed.

**Tests.** `test_no_wait_times_out_on_a_lock_that_another_node_freed_in_time`, and `SearchPace` in `unit.pager`.

**Cost.** While pages keep leaving, a node with hundreds of attached threads spends up to a quarter of its agent's time on searches, as one with sleepers already did. A time-out may [wait for its page](time-out-needs-its-page.md).

**Later.** [Condition variables](timed-wait-misses-signal.md) needed another fix. Of read-write locks only writers were seen to miss. The model tester `b5-clients` found the first fix passed by in programs built on glibc 2.30 to 2.33, whose versions the wrappers now have too.
The `-older` case of that test imports those versions, and fails without them.
