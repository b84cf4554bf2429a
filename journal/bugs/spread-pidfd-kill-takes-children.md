# A SIGKILL through a pidfd also killed a spread worker's children

**Found by** a model tester. This bug is open, and no fix was built.

**Cause.** `kill` is passed to the worker, but `pidfd_send_signal` reaches the stand-in. Its death is taken for the end of the job.

**Untried.** Routing that call as `kill` is. That would change the filter of every program, and a pidfd must never reach a later process with the same pid.

**Test.** `test_a_kill_through_a_pidfd_spares_a_workers_children` in `spread.differences` is expected to fail.
