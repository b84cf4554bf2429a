# A handler that had waited met its timer's next tick

Found by the model tester `t-latches`, before [latches](../decisions/latches-before-handlers.md) were released.

**How it showed.** A `SIGALRM` handler stopped its interval timer and put the default action back. With 2 ms of delay, that killed the program in 12 runs of 12, at periods of 5 to 50 ms. With none it did in 6 of 12, and on 0.7.0 never.

**Cause.** The next tick came while the handler waited at its latch, and stayed pending. Only one-shot handlers took such a repeat.

**Fix.** Any handler of an `ITIMER_REAL` tick now takes a pending repeat before it starts.

**Test.** The way `lasting` of `test_repeats_of_a_signal_merge_while_its_handler_waits`.

**Cost.** One system call for each tick, in a process that has attached a segment. A handler that counts ticks misses one more when it starts over a period late.

**What is left.** A repeat still stays pending under a program's own seccomp filter, and if it comes from `kill` or `timer_create`. Taking the latter would lose its count of overruns.
