# A program's own seccomp filter killed it at a second thread's `exec`

Found by the model tester `b5-clients`, in [an earlier fix](exec-killed-by-wake.md). It was never released.

**Cause.** Such an exec enrolled the process, and the filter forbade `socket`.

**Fix.** A dynamic program that has installed a filter, or asked for no new privileges, does not enrol for an exec. `test_a_second_thread_can_exec_under_a_filter_that_forbids_sockets` shows it.

**Cost, and what is left.** Such a program has that earlier race again. A static one must still allow the calls that the shim makes at an exec.
