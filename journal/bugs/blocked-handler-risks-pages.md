# A handler that blocks leaves a loop's pages at risk

**Found by** a model tester, as a gap in [the fix for handlers that never return](ended-loop-risks-pages.md). This bug is open, and no fix was built.

**How it showed.** A handler of SIGALRM wrote to a pipe and blocked in `wait`. Its node was killed when the line was read, and all 4,000 pages of the sweep were lost, in 3 of 3 tries.

**Cause.** The survey of handlers takes a call that can block for one that returns.

**Untried.** Making no proof beside any handler that makes a system call. That is exact, and would slow every program that reaps its children in a handler.

**Test.** `test_a_crash_spares_the_pages_of_a_loop_whose_handler_blocks` in `memory.ended_loops` is expected to fail.
