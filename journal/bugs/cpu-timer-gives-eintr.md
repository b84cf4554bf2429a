# A POSIX timer of processor time ended a lone thread's sleep

Found by the model tester `b4-clients`: with `timer_create(CLOCK_PROCESS_CPUTIME_ID)`, 4 to 14 of 20,000 blocking `semop` calls gave EINTR, and none on Linux.

**Cause.** As in [gprof-gives-eintr](gprof-gives-eintr.md), the timer counts the time that the shim spends in the call. But this signal does not tell its timer's clock.

**Fix.** A lone thread asks the tracer, whose time the timer counts. The question is an `rt_sigaction` with an impossible size, since a sandbox that has handlers allows that call. The tracer reads `/proc/PID/timers`, so the program needs no descriptor and no `/proc`.
A signal for its own time is kept until the call ends. It is no longer left pending, since it would then hide an `alarm` with the same number.

**Tests.** The case `clock` of `clients.signals`. `alarm` and `other` show that a wall clock's timer, or another process's, still ends the sleep.

**Cost.** A round trip to the tracer for each POSIX timer's signal that meets a lone thread in a call. A seventh timer that expires in one call still ends its sleep. By reading, a filter that checks that call's arguments would kill the program.
