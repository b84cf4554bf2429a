# A profiled program's `semop` gave EINTR

Found by the model tester `t3-clients`: once in 1,000 blocking calls of a program built with `-pg`, and never on Linux.

**Cause.** SIGPROF came for the processor time that the shim spent in the call, and ended its sleep. On Linux a lone thread's sleep uses no such time.

**Fix.** In a lone thread, the kernel's SIGPROF, SIGVTALRM and SIGXCPU stay pending until the call ends by itself.

**Test.** The case `profile` of `clients.signals`, for dynamic and static programs.

**Cost, and what is left.** That one tick's handler runs late. Among threads such a signal still ends a sleep, as it can on Linux, but more often. Timers from `timer_create` were [fixed later](cpu-timer-gives-eintr.md).
