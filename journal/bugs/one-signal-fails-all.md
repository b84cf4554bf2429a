# One signal gave EINTR to two threads

**Found by** a model tester, in the fix of [sibling-takes-alarm](sibling-takes-alarm.md).

**How it showed.** Eight threads slept in `msgrcv`, and got one SIGUSR1 and then SIGSTOP. One handler ran, and two calls failed.

**Cause.** Any woken thread that saw a handled signal pending counted as the kernel's choice, and got EINTR outright. The stop wakes threads too.

**Fix.** While the signal is pending, the call restarts unless its own thread runs the handler, which is Linux's rule. It fails outright only if the signal was taken while the thread was held, no stop or freeze was due, and no other
sleep of the process has ended since it woke. A `semop` fails for any wake, as on Linux.

**Test.** `test_a_signal_before_a_stop_interrupts_only_the_thread_that_handles_it`.

**Cost.** Two more reads of `/proc` for each sleep that a handler ends.

**Rejected.** Failing only the first thread that sees the signal. It may wait for a core while the second runs the handler, and both then fail.
