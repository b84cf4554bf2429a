# A handler that blocks left a loop's pages at risk

**Found by** a model tester, as a gap in [the fix for handlers that never return](ended-loop-risks-pages.md).

**How it showed.** A handler of SIGALRM wrote to a pipe and blocked in `wait`. Its node was killed when the line was read, and all 4,000 pages of the sweep were lost, in 3 of 3 tries.

**Cause.** The survey of handlers took a call that can block for one that returns.

**Fix.** There is no proof beside a handler that makes a call that can wait: any output, `close`, `unlink`, a wait for a child, or System V. A handler could also tell through memory and then spin, so there is none if it jumps backwards after a store or a call. A tester then lost pages to a handler that told and crashed, so the same goes for a division, a use of a pointer or a library function that may take one. Otherwise, calls on clocks and timers, `getpid`, `signal` and `sem_post` wait for nobody, and stay allowed.

**Tests.** `test_a_crash_spares_the_pages_of_a_loop_whose_handler_blocks` in `memory.ended_loops` failed without the fix. So did twelve new handlers in `proofs.claims`, at both levels of optimization.
The tester's script now loses 2 pages of 4,000, whether its handler waits or spins. The loop was at work on those, and the page of [a store that was interrupted](jumped-store-risks-page.md) stays at risk.
That suite and `handled.c` required a proof beside a handler that writes or reaps, which was the bug. Their safe handlers now store or set an alarm.

**Cost.** A program whose handler prints or reaps children loses its fast writes, even with `WNOHANG`. A gfortran main program had lost them already.
Milliseconds for a step of `sponge.c` over 1,501 by 1,400 floats, on three local nodes that shared three cores of a busy machine. Each is the mean of 10 steps.

| Handler | Before | After |
|---|---|---|
| none | 63, 65, 73 | 84, 45, 44 |
| one of SIGCHLD that reaps | 63, 66, 84 | 2,596, 3,222, 2,600 |
