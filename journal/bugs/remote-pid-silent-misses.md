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

**What is left** could be fixed, and was not tried. A change needs a question that carries data to a relay. `ioprio_get`, `sched_getattr` and their kin still give ESRCH.
