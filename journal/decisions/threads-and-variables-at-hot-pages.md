# Threads and variables at hot pages

Three fixes had each made remote execution do less: threaded programs lost it for [a deadlock](../bugs/exec-deadlock.md) and [misdirected signals](../bugs/ignored-signal.md), and a visit ended at [any load of a variable](../bugs/hot-page-misses-outside-write.md).
The figures here are from four cores of a very busy machine.

## Threads

**The deadlock.** `PTRACE_SEIZE` waits for a lock that `exec` holds until the other threads have ended.

| Option | Why, or why not |
|---|---|
| hold at most one thread of a process | Not enough now: the `exec` may also wait for a thread whose call or exit the agent holds. |
| seize on another thread of the agent | Every later `ptrace` request must come from that thread, which adds wake-ups to each visit. |
| **make the seize give up** | The kernel restarts it after a signal, but the handler runs first. A timer's handler changes the restarted call's pid to 0. It costs two `timer_settime` calls, and only threaded programs pay them. |

**Signals.** The kernel decides whether to drop an ignored signal by looking at one thread: the first, or for SIGCHLD the one that forked. So the agent never stops those while they have siblings.

We thought that this was enough, and a new test showed that it was not. A thread that leaves a ptrace stop takes any signal that is pending for its process, even one for which the kernel has just woken the first thread. A first thread in `pause` would then miss its alarm.
Blocking the signals during the stop does not help, because they must be unblocked before it ends. So a thread is stopped only if it blocks every signal that has a handler, apart from those that are sent to one thread, such as SIGSEGV. That costs a read of `/proc` for each visit.

| 8 nodes, two workers each, adding to one counter every millisecond for 3 s | Additions | By the least served node | Misses |
|---|---|---|---|
| before | 1,597; 1,921; 1,974 | 183; 228; 239 | 1,484; 1,831; 1,960 |
| after, among other changes | 6,941; 7,728; 8,685 | 847; 941; 1,066 | 22; 19; 19 |

**What is left.** First threads still fetch the page, and so do all threads of programs that leave a handled signal unblocked. That includes Python's, and gfortran's unless built with `-fno-backtrace`.
If a sibling unmaps or protects the page during a visit, the visit's store can take effect after that call has returned. Such a program races with a segmentation fault on Linux too.

## Variables

`entries[ring->put++ % size] = n` loads `size` and `entries` between two accesses to the page. Copies of them are stale if somebody writes the variable and then a word of the page that the visit has already loaded.

So the shard keeps a record of which 16-byte parts its last 32 changes touched. A visit says when its variables were read, and may use them until it touches a part that has changed since. Up to there, all its loads could have been made at that moment.
x86 lets a load pass earlier stores, but not a fence, so code with a locked instruction or `mfence` gets no variables. The record is forgotten when the page is lent or zeroed, or the shard gets a new epoch.

The node gives the time by the shard's clock: the moment in its last answer, plus the time since that arrived, less a 64th for drift. This errs early, by the answer's two hops. A lock's last holder made its change longer ago than that, since the lock had to be handed over.

The pipeline benchmark has nine critical sections or updates for each gather. With 12 ranks and 160 gathers, its visits fell from 2,375 to 1,464, or from 14.8 to 9.15 a gather.

## Checks
With the seize unbounded, `execs` in `memory.pinned` failed. Without the rule on children, `thread-with-children` saw an EINTR. With every part taken as unchanged, the test of an outside write saw loads out of order. `changing-data` did not notice that one.
The simulator's threads have no variables, so only those tests and `EarlyLoads` in `unit.pages` check the record.

## Readers' p99 on 32 nodes: not shown
Six runs of `bench/hot-designs tickets` on 32 idle cores gave readers a p99 of 1.2 to 2.0 ms. But a bug in that build, since fixed, delayed each write by 30 ms, so the pages carried a tenth of their usual load. The figures say nothing about the target of 2 ms.
Nothing here makes a visit cheaper. The four pages share one chain, whose tail [was the limit before](lodging-pinned-pages.md).

No node starved in single runs on 6 nodes. The least served got 84% of a fair share of flat-out tickets, 61% of spin locks, and 18% of tickets in bursts. With a nine-page record on 4 nodes, the worst stall was still 199 ms.
