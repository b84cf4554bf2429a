# A static program's removal of a named semaphore took only its link

Known since [the fix for dynamic programs](rm-leaves-named-semaphore.md). After a static `rm` or `sem_unlink`, the next `sem_open` with O_CREAT got the old value. So it did after `syscall(SYS_unlink)`.

**Cause.** The filter did not report removals, and the tracer knew only the `unlink` of a dynamic program without the shim.

**Fix.** An executable's `unlink` and `unlinkat` are reported. If the path's text may name a semaphore, the resident shim runs the same review as the preloaded one.

**Tests.** `test_so_does_a_removal_that_passes_no_wrapper` and `test_a_static_removal_frees_a_musl_semaphores_name`.

**Cost.** A static program waits for the tracer at each removal, which takes 17 µs in place of 1.2, and for round trips at one of a missing `sem.*` file in `/dev/shm`.
