# A spread `flock` under `--loose-files` held nothing

**Found by** a model tester, with `exec 9>lock; flock 9`.

**Cause.** On the same machine, the worker opened the file again.

**Fix.** That way is deleted. Such files are forwarded, as they were between machines.

**Test.** `test_a_lock_on_a_loose_file_outlasts_the_worker_that_took_it` in `spread.files`.

**Cost.** In a local cluster too, each call on such a file takes a round trip, and it cannot be shared memory.
