# A record lock on a forwarded file is not the worker's own

**Found by** reading. This bug is open.

**Cause.** The stand-in [locks an open file for each process](spread-locks-and-copies.md#locks), while a lock by the path is the worker's, in its own kernel.

**Fix.** None was built. A helper process for each owner would bring a pid and the detection of deadlocks, but the wrong pid, and two kernels' owners would still conflict.

**Test.** `test_a_workers_record_lock_on_its_log_is_its_own` in `spread.files` is expected to fail.

**Cost.** None.
