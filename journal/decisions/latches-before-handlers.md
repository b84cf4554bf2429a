# Latches before signals' handlers

**The problem.** A proof says which pages a thread is bound to write. A signal's handler can take the thread off that path and tell somebody, and a crash then loses pages that nobody wrote.
0.7.0 made no proof beside any handler that might do so. That was nearly every real one, gfortran's among them, and it still missed handlers that were set late, cancellations and repeating faults.

**The rule.** Nothing that a thread does off its proven path shows before its unused rights are back.
A *latch* is a writable page after the door, and a thread stores to one before its handler starts. While the latch is shut, the store faults. The agent withdraws the rights that the process may not have used, waits for the shards, and opens it. The next write miss shuts it again.
A proof ignores every handler whose latch is shut.

## Options
| Option | Result |
|---|---|
| Survey every handler's code, as 0.7.0 did | Each fix was one more case, and most programs lost their proofs. |
| No proofs | Exact, and kept as `pages.prove = false`. Sweeps take about 15 times as long. |
| [Reserved pages](reserved-pages.md) | They can read stale, and no design makes that loud. |
| Latches, with no wait for the shards | All six crashes that were tried lost pages, up to 1,880. |
| **Latches** | Chosen. The cost falls on the signal. |

Milliseconds for a step that rewrites 2,048 pages and releases them, on 3 local nodes with four cores. Each is the median of three runs of the first version.

| Handler | 0.7.0 | Latches | Handler | 0.7.0 | Latches |
|---|---|---|---|---|---|
| none | 10 | 10 | counts at 1 kHz | 10 | 9.4 |
| gfortran's | 155 | 9.4 | prints at 100 Hz | 163 | 11 |
| prints and exits | 156 | 10 | prints at 1 kHz | 144 | 74 |
| reaps a child in each step | 201 | 11 | static, gfortran's | 148 | 10 |

A Java program's sweeps through JNI went from 18,470 misses to 13, in one run each. Its compiled Java loops get no proof either way.

## Who leads a thread to its latch
| Handler | Way |
|---|---|
| set through libc, or `syscall` | Its guard has a latch of its own. The last guard of each kind serves any further handlers, by signal. |
| in a static program | The tracer steps into it, and gives each handler a latch. The pager learns which from the first waiter's registers. Latches by signal would miss a harmless handler's replacement. |
| set by an inline `rt_sigaction` | The first `shmat`, and each later library, has the code searched for that call. If there is one, the tracer treats handlers without a guard as a static program's. |
| set unseen before the first `shmat`, as by generated code | That call gives it a guard. |
| cancellation | It passes the spare latch. |

Having the filter report `rt_sigaction` from executables was rejected, unbuilt. A static one-shot handler would then wait for the tracer while its action was reset, and the filter cannot see libraries.

## What goes back
The first version withdrew every right that the process had asked for since its last release. A timer would then cost unproven code all its pages at each tick.
Now only those go back that were asked for ahead, and each thread's last two needed ones, whose store may not have run.

## Handlers that keep firing
A latch that is reached twice in a second stays open if a survey finds its handler harmless. The survey used to understand crashes, ends and jumps. It now accepts only code with no loop that calls only `alarm`, `getpid` or `signal`, and follows no pointer after a call or a store outside its stack.
At first it refused all pointers, which took a step beside such a 1 kHz handler from 17 ms to 440. As in 0.7.0, a store through a pointer now makes a proof trust no variable.
A fast timer whose handler reads the clock costs what a printing one does. After four ticks with no store between them, any latch stays open for 250 ms, with no proofs, so that stores do not starve.

## One-shot handlers
The kernel resets such an action before the wait, so a repeat killed the held process.

| Try | Result |
|---|---|
| Block the signal at the latch | A repeat goes to another thread, and a sandbox may forbid the call. |
| Give timers' signals no latch | A one-shot `SIGALRM` handler that never fires cost a stencil its proofs. |
| **The guard resets the action itself, after the latch** | Chosen. Of threads that waited together, one runs the handler, and the others' signals merge with its own, as pending ones do. In a static program the tracer drops the repeats. |

With four threads, the first version of that still died. Another thread had taken the last tick, but came to its guard or its stop only after the handler had started. So a guard that finds its action reset merges too, and a static handler starts only when the tracer has caught up.

A handler that starts late could still meet the next tick before it had set itself again. So if over half the period has gone, and the tick is under 50 ms away, it waits for that tick to merge too.

## What is left
- A handler waits for the network, through a failover if there is one, and for a pinned page whose right its process has just got.
- A thread that waits with a counted or queued signal has it blocked. So a repeat [can go to another thread](../bugs/held-handler-sends-ticks-elsewhere.md), where Linux would have chosen the first again.
- Some repeats [stay pending](../bugs/late-handler-meets-next-tick.md) while a handler that is not one-shot waits.
- Under a program's own seccomp filter, a guard makes no system call. A one-shot handler can then meet a near or blocked tick, as it can on a busy Linux machine.
- In a static program, a queued real-time signal cannot merge, so it still finds a waiting one-shot handler reset.
- The search misses an executable's inline call whose number is a variable, and those of generated code, sanitizers' runtimes and a second libc. Counting the first kind was tried, and made ordinary programs traced. If it comes after the first `shmat`, its handler is surveyed, and missed if another thread sets it in mid-loop.

## Charging proofs for their time
With proofs back, one job became 3.7 times slower. Its brief proofs followed an error path to the clock's page, which the loop did not know. Each was refused there, lost its decoded code and was made again, at 25 times the cost that its steps showed.
Remembering that page took the job from 13 times the kernel to 6.5, and a trial that charged the elapsed time took it to 3.7. Both are in.
The charge is now processor time, which a busy machine inflates less, and begins with a place's fourth proof, since a stencil's first ones are slow.

**Tests.** `proofs.handlers`, `Interrupt.*` in `unit.pages`, `ProofPace.*` in `unit.x86`, and the planted bugs `handler-keeps-rights` and `hasty-handler`.
