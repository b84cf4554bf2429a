# Quick ticks piled up on the stack of a handler that waited

**How it showed.** The way `nesting` of `test_repeats_of_a_signal_merge_while_its_handler_waits` failed 3 runs of 212 with four threads, on busy cores. Its handler has `SA_NODEFER` and a tick every 200 µs, and may use 200 KB of stack. Passing runs often used over half of that.

**Causes.**

- A guard merged a repeat only if that had interrupted the wait itself. A tick that was due while the kernel delivered the one before interrupted that one's guard instead, at its first instruction. It then began a second wait above the first.
- The tracer remembers one waiter for each signal. While that thread was stopped for one tick, the kernel gave the next to another thread, which became the waiter. The first thread's next tick then began a second wait.

**Fix.** A guard looks beneath guards that have not started. The tracer merges an alarm's tick with its process's waiter, whichever thread takes it. The test is unchanged.

These are KB of stack, in 60 runs each:

| Program | Median before | Most before | Median after | Most after |
|---|---|---|---|---|
| dynamic, one thread | 85 | 180 | 9 | 21 |
| dynamic, four threads | 70 | 163 | 9 | 25 |
| static, one thread | 6 | 12 | 6 | 15 |
| static, four threads | 15 | 374 | 9 | 18 |

## A late wake-up left a one-shot handler no time

The ways with a one-shot handler and a tick every 30 ms died of that tick in 2 runs of 672 on crowded cores, and in two more runs of whole suites.

**Cause.** Before such a handler starts, the shim sleeps until a near tick has passed, and a static program then waits for the tracer. Either wait could end late, just before the next tick.

**Fix.** It looks at the clock last, and starts again if half the period is no longer left, up to eight times. With a period of 4 ms on crowded cores, 3 of 60 static runs died before, and none of 60 after. That is a small sample.

**What is left.** The program still dies if it loses its processor for half a period after that look. On Linux that takes a whole one.
