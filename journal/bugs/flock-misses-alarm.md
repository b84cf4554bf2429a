# An alarm did not end the wait for a file lock

Found by the model tester `t-clients`, in [an earlier fix](file-lock-splits.md). `alarm(1); flock(LOCK_EX)` waited without limit during a cut, in a process with a segment.

**Cause.** Before a process's first file lock, the shim asked who had made its segments. The handler ran during that wait, and the lock began afterwards.

**Fix.** The review now always follows the lock. At first a process that had had the message was still reviewed before it, so that the lock could give ENOLCK. [That guess is gone](../decisions/split-locks.md).

**Test.** `test_an_alarm_ends_the_wait_for_a_file_lock_while_the_agent_is_silent`, and `test_so_it_does_after_the_message_about_file_locks`.

**Cost.** The lock is held during the review. A lock that is never granted earns no message.
