# `getpriority` took another node's process for dead

Found by the model tester `clients`. A static watchdog got ESRCH, with no message. A dynamic one got a message, and ESRCH too.

**Cause.** A node's kernel knows only its own processes.

**Fix.** After ESRCH, `getpriority`, `sched_getscheduler` and `sched_getparam` take their answer from the copy of that process's `/proc/PID/stat`.

**Test.** `test_the_scheduler_finds_the_living_and_not_the_dead`, which replaces a test that expected the message, and `test_the_scheduler_gives_another_nodes_values`.

**Cost.** In a static program, those calls go by way of the tracer.

**Left.** `sched_getaffinity`, `prlimit`, calls about a group's priority and those that change a process still give ESRCH. The process's own node would have to make them.
