# A spread `flock` on a shared folder held nothing

**Found by** a model tester, with `exec 9<folder; flock 9` under `--loose-files`.

**Cause.** A folder cannot be forwarded, so the worker opened it again.

**Fix.** A worker that shares an open folder stays on its node, with that option too.

**Test.** `test_a_worker_that_shares_an_open_folder_stays` in `spread.files`.

**Cost.** A job that leaks such a descriptor must close it to be spread.
