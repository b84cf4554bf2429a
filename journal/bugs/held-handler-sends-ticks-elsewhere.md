# A waiting handler sent its timer's ticks to other threads

Found by a model tester, before [latches](../decisions/latches-before-handlers.md) were released. It is fixed for signals that carry no count or value, and [open](#what-is-left) for the rest.

**How it showed.** With 1 ms of delay, other threads handled 18 of 82 ticks at 100 Hz. On 0.7.0 the first thread handled them all. A handler that calls `siglongjmp` would then jump to another thread's stack.

**Cause.** A thread has its signal blocked while it waits at a latch, so the kernel chooses another for the next tick.

**Fix.** Among threads, a handler waits with its signal unblocked. A repeat interrupts that wait, and the guard or the tracer takes it. An alarm's tick, or the repeat of a one-shot handler, merges. Of any others one is made pending again, as it would be in a lone thread.
At first only a guard did so, for a lasting handler of `ITIMER_REAL`. Static programs, inline and one-shot handlers, and signals from `kill` or a child came later.

**Cost.** Two more system calls for each signal, in a threaded process that has attached a segment. A lone thread no longer makes them for a tick.

**Test.** `test_repeats_stay_with_the_first_thread_while_its_handler_waits` in `proofs.handlers`. Four of its seven cases failed before the second step, and the dynamic one-shot case did at times.

## What is left
The signal stays blocked in three cases. The repeat then goes where Linux sends it whenever the first thread is slow to start or end its handler, and POSIX allows any thread.

| Case | Why it stays |
|---|---|
| A tick from `timer_create` | Each one that is taken restarts the kernel's count of overruns. Merging would make `timer_getoverrun` wrong, which Linux never is, and replaying would run a handler after it had deleted its timer. |
| A queued real-time signal | Each has a value, so none may merge, and a wait has room for no queue. |
| The program's own seccomp filter | It may kill the thread for the call that unblocks. |

| Idea, not built | What stands against it |
|---|---|
| Drop or pass on the repeat in the other thread | That thread's call would still give EINTR, and a waiter that another handler jumped out of would keep attracting the signal. |
| Give such a handler no latch | It costs the process its proofs, even if the signal never comes, and the first wait already lets a repeat stray. |

A handler that starts late is also likelier to be running when the next tick comes, which then goes elsewhere, as it does on Linux.
