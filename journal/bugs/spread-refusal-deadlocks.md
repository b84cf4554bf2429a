# A worker that could not start on the other node hung its job

**Found by** a model tester. It had a log, and SIGKILL did not end it.

**Cause.** The runner's child had the FUSE device open as it exited.

**Fix.** It closes the device at once.

**Test.** `test_a_worker_that_cannot_start_elsewhere_comes_home_with_its_log` in `spread.files`.

**Cost.** None.

The fix is part of [a shared design](spread-imitated-its-files.md).
