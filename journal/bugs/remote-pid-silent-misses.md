# `renice` took another node's process for dead

**Found by** reading, as [the rest of an earlier fix](static-watchdog-finds-dead.md).

**Cause.** A node's kernel knows only its own processes.

**Fix.** After ESRCH, `setpriority` goes the way of a signal. The relay or the stand-in makes it with the caller's user and `CAP_SYS_NICE`.

**Test.** `test_another_nodes_priority_is_set_with_the_callers_rights` in `clients.absence`.

**Cost.** One more function of libc is replaced, and a static program's call goes by way of the tracer.

**What is left** was not tried. `sched_getaffinity` and `prlimit` move data, for which a signal's message and a relay's exit status have no room. Calls about a group are not passed on.
