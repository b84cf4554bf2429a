# A program's own seccomp filter killed it at a second thread's `exec`

Found by the model tester `b5-clients`, in [an earlier fix](exec-killed-by-wake.md). It was never released.

**Cause.** Such an exec enrolled the process, and the filter forbade `socket`.

**Fix.** A dynamic program that has installed a filter, or asked for no new privileges, does not enrol for an exec. `test_a_second_thread_can_exec_under_a_filter_that_forbids_sockets` shows it.

A static program was still killed. Now the tracer tells its shim of the filter, and makes no visit at all if the shim has never run there. That test has static cases, and `test_so_can_a_static_one_make_other_calls` has a tighter filter.

**Cost.** Such a program has that earlier race again. The tracer reads `/proc` at each exec of a traced program.

## Still open: sandbox-forbids-shims-calls

A filter that allows only the program's own calls kills it where the shim needs others: at any visit in a static program, as for `stat`, and at a dynamic program's [removal of a semaphore's file](static-sandbox-unlink-killed.md).
So the tester's static case still fails, after the exec: the new program's first `printf` makes a `stat`, which enrols it.
Leaving those out would give wrong keys, or leave the semaphore, under every filter that does allow them. Both have expected failures in `clients.bad_pointers`.
