# A SIGKILL through a pidfd also killed a spread worker's children

**Found by** a model tester.

**Cause.** `kill` is passed to the worker, but `pidfd_send_signal` reached the stand-in. Its death is taken for the end of the job.

**Fix.** On a node that has had a spread worker, the shim first asks the agent to pass such a SIGKILL on. It names the descriptor and no pid, since a pidfd must never reach a later process with the same pid. The agent reads the descriptor's pid and looks it up among its stand-ins in one step. Any other pidfd goes to the kernel.

**Test.** `test_a_kill_through_a_pidfd_spares_a_workers_children` in `spread.differences`.
