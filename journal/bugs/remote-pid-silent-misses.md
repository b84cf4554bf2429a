# `renice` took another node's process for dead

**Found by** reading, as [the rest of an earlier fix](static-watchdog-finds-dead.md).

**Cause.** A node's kernel knows only its own processes.

**Fix.** After ESRCH, `setpriority` goes the way of a signal. The relay or the stand-in makes it with the caller's user and `CAP_SYS_NICE`.

**Test.** `test_another_nodes_priority_is_set_with_the_callers_rights` in `clients.absence`.

**Cost.** One more function of libc is replaced, and a static program's call goes by way of the tracer.

## Processors and limits
`sched_getaffinity` and a reading `prlimit` are now answered from the copy of `/proc/PID`, with the kernel's check of rights. The test is `test_another_nodes_processors_and_limits_are_read_with_the_callers_rights`.
A change to either gives EPERM and a message, and so does a call about a group's priority. That is no fix, but nobody takes the process for dead.

**Cost.** Three more functions of libc are replaced. Each such call of a static program goes by way of the tracer, even one about itself.

## The other calls
One table now has the calls about scheduling, I/O priority, limits and memory nodes, with the place of their pid (`kSchedulingCalls`). Those that the copy cannot answer give EPERM and a message for a live process of another node, and ESRCH only for a dead one.
`chdir` and `realpath` follow such a process's `cwd` and `exe`, and give EACCES and a message for the rest of its folder. The table also showed that `syscall(SYS_prlimit64)` had been passing only three of its arguments.

The tests are `test_no_call_about_another_nodes_process_takes_it_for_dead` and the next. The wrappers of glibc 2.41's `sched_getattr` and `sched_setattr` were not run.

**What is left** gives ESRCH or no match: a `glob` that was linked before glibc 2.27, a static program's `tgkill` with a signal, and the calls of debuggers, such as `ptrace` and `process_vm_readv`. To check the second would stop every signal that a static runtime sends its own threads.
