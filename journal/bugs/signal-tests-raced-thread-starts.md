# Two tests of signals raced the start of their own threads

**How it showed.** On overloaded cores, two cases of `memory.pinned` failed now and then. In `threads-and-signals` a worker took the first thread's signal, in 5 runs of 41. In `ignored-signals` a call got EINTR, in 1 of 5.
We first suspected the tracing that a freeze does.

**Cause.** Both began to send signals while their threads were still starting, and Linux does the same things then.
A new thread sets its mask, and so takes any signal that is pending for the process. And `pthread_create` blocks all signals for a moment, so an ignored one is queued and wakes another thread.

| On the bare kernel, five at a time on one core | Failures before | After |
|---|---|---|
| `threads-and-signals` | 4 of 1,300 | 0 of 1,000 |
| `ignored-signals` | 35 of 600 | 0 of 600 |

**Fix.** Each now sends its first signal after its threads have started. What they demand is unchanged.
