# A robust mutex shows its owner's end early

Found by the model tester `clients`, and still open. During a cut, a mutex outside any segment gave EOWNERDEAD while its owner's undo and saves could not be committed.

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

**Test.** `test_a_robust_mutex_shows_no_end_during_a_cut` is expected to fail.
