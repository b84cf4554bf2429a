# A robust mutex shows its owner's end early

Found by the model tester `clients`, and still open. During a cut, a mutex outside any segment gave EOWNERDEAD while its owner's undo and saves could not be committed.

**Cause.** glibc puts each mutex at the head of its thread's robust list, before the [exit word](../decisions/held-exits.md). Linux also frees mutexes before it applies an undo, so no answer is wrong. But a crash can lose pages that the end had announced.

| Way, not built | Why not |
|---|---|
| Register a head of our own, which leads to the word and then to glibc's list | The kernel reads the pending operation from the head, so a death inside a lock or unlock would leave the mutex stuck. |
| Put the word's link on the unread page, since the kernel reads one link ahead | It holds back only one mutex at best. |
| Move the word to the front after each lock | It needs a wrapper on every mutex and condition call, and misses static programs. |

**Test.** `test_a_robust_mutex_shows_no_end_during_a_cut` is expected to fail.
