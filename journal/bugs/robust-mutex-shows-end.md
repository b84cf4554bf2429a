# A robust mutex shows its owner's end early

Found by the model tester `clients`. During a cut, a mutex outside any segment gave EOWNERDEAD while its owner's undo and saves could not be committed.

**Cause.** glibc puts each mutex at the head of its thread's robust list, before the [exit word](../decisions/held-exits.md). Linux also frees mutexes before it applies an undo, so no answer is wrong. But a crash can lose pages that the end had announced.

| Way, not built | Why not |
|---|---|
| Register a head of our own, which leads to the word and then to glibc's list | The kernel reads the pending operation from the head, so a death inside a lock or unlock would leave the mutex stuck. |
| Put the word's link on the unread page, since the kernel reads one link ahead | It holds back only one mutex at best. |
| Move the word to the front after each lock | It needs a wrapper on every mutex and condition call, and misses static programs. |

**An attempt.** We built the first way in a program outside Keyspan, and killed a mutex's user 300 times for each row.

| The thread's list | Mutexes left locked for ever |
|---|---|
| glibc's, in a loop of locks and unlocks | 0 |
| our head, the word, then glibc's list; asleep with the mutex | 0 |
| the same, in the loop | 111 |
| the same, asleep, with a word that cannot be read | 300 |

**Verdict: tried and failed.** The last row rules out every way that puts the word first, since the kernel abandons the list at a failed read. That read fails whenever the agent has died, and on Linux 6.12 [with SIGKILL pending](killed-dump-is-not-held.md).
The mutex would then stay locked for the machine's other programs, which is worse than the bug. An ordinary unlock of such a mutex is no release either.

## A hold before the list is read
We had guessed that nothing can hold a thread before the kernel reads its list. That is wrong: a tracer's `PTRACE_EVENT_EXIT` stop comes first. We built that hold in a program outside Keyspan, and ended a mutex's owner 100 times for each row, on Linux 7.3.

| The owner's end | EOWNERDEAD before the tracer let go |
|---|---|
| `_exit`, SIGSEGV, SIGKILL, or two SIGKILLs | 0 |
| another thread's `_exit` or SIGSEGV | 0 |
| `_exit`, with a SIGKILL at about the same time | 9 |
| its thread's own exit, and then SIGKILL | 100 |
| `exec` | 100 |

**Verdict: tried and failed, as a whole fix.** A kill can end the stop, and `exec` has none before the list. It would narrow the bug, and left no mutex stuck. But every thread that might lock such a mutex would be traced for life, so no debugger could attach, and none of its stores could run at a shard. It was not built into Keyspan.

Another idea was that a process with a robust list or a shared mapping is never silent. That cannot help. Silence only decides what another process's release saves, and here nobody makes a release: the kernel itself stores to the mutex. The bug shows even with no segment.

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
