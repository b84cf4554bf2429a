# A static program's timed wait missed a signal that came in time

**How it showed.** The static condition case of `test_no_wait_times_out_on_a_lock_that_another_node_freed_in_time` was reported to fail in 8 runs of 11 on Linux 7.3.

**It did not show again.** On 4 busy cores it passed over 70 times, as did variants with other margins, with 0 or 200 threads, and with 2,880 more rounds. So the cause of those failures is not proven.

**Two causes that were found.** Only the shim looked at the word again after a time-out, and two paths left the wait to the kernel instead.

- A program with its own seccomp filter made no visit to the shim. It always missed such a signal.
- The kernel gives EFAULT if a page is punched out of its file while it looks a futex up. A bare loop beside 12,641 punches got that 13 times. The shim took any such error as a reason to step aside. It is too rare to explain 8 runs of 11, and was not seen in an instrumented build.

**Fix.** The tracer now follows every such wait to its end, [on the attachment's view](futex-wait-loses-page.md#a-lasting-view), and no path leaves one unreviewed. It repeats the call after EFAULT. After a time-out it reads the word.
If the page is elsewhere, it has the thread make the expired wait again with handlers blocked, which fetches the page and compares the word.

**Test.** `test_a_static_programs_time_out_sees_a_signal_whose_wake_is_late`, whose sandboxed case fails without the fix.

**Wrong guesses.** The first round is not special, and neither is a cluster that other tests have used.
