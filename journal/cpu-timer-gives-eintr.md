# A POSIX timer of processor time can end a lone thread's sleep

Found by the model tester `b4-clients`: with `timer_create(CLOCK_PROCESS_CPUTIME_ID)`, 4 to 14 of 20,000 blocking `semop` calls gave EINTR, and none on Linux.

**Cause.** As in [gprof-gives-eintr](gprof-gives-eintr.md), the timer counts the time that the shim spends in the call. But this signal does not tell its timer's clock.

**Still open, and not tried.** Holding back a wall clock's signal by mistake would hang a program that relies on it. Only `/proc/self/timers` tells the two apart, which a process without descriptors or `/proc` cannot read.

**Test.** `test_a_timer_on_a_processor_clock_ends_no_sleep`, an expected failure.
