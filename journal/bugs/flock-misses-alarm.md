# An alarm did not end the wait for a file lock

Found by the model tester `t-clients`, in [an earlier fix](file-lock-splits.md). `alarm(1); flock(LOCK_EX)` waited without limit during a cut, in a process with a segment.

**Cause.** Before a process's first file lock, the shim asked who had made its segments. The handler ran during that wait, and the lock began afterwards.

**Fix.** That review cannot refuse a lock, so it now follows it. Only a process that has had the message is reviewed first.

**Test.** `test_an_alarm_ends_the_wait_for_a_file_lock_while_the_agent_is_silent`.

**Cost.** The lock is held during the review, and a static program visits the shim twice for each lock. A lock that is never granted earns no message.

**Left.** A process that has had the message can still wait before its first lock on another mount, or when it locks an empty file again.
