# A node got no turn at a lock that others kept busy

**Found by** a model tester. With three nodes at one mutex or `sem_t`, one had no turn for 15 s, in 9 of 52 jobs on overloaded cores. It had no reliable case.

**A reliable case.** Each worker takes the lock again at once. In each turn it faults at 20 other places, and then stores beside the lock. Without the fix the lock had not reached all three nodes ten times when the runs were ended after 20 s. With it that takes 4 to 5 s.

**Cause.** The lock is free for a few instructions, and another node needs two round trips to take it. The earlier fixes, for [sleepers](sleeper-starves.md) and [threads](threads-keep-a-mutex.md), guess at an unlock from page faults.
A store beside the lock takes the unlock's fault, and other faults push the lock out of the agent's list. Their pauses are also mostly 2 ms, whatever a round trip takes.

**Fix.** libc's futex calls [now pass the shim](futex-wait-loses-page.md#a-lasting-view), so an unlock with waiters is seen for certain. Now and then it *offers a turn*: it wakes a sleeper on another node first, and waits until the word changes, for at most three times as long as the wake took.
So the pause follows the network and the load. The thread then rests ten times as long, between 50 ms and 1 s.

The longest time without a turn for any of three nodes, in single runs of 15 s. Both builds ran all rows at once on 4 overloaded cores.

| Lock, time held, workers on a node | Before | After | Turns before | Turns after |
|---|---|---|---|---|
| `sem_t`, 1 ms, 1 | 4.6 s | 2.5 s | 3,244 | 1,670 |
| mutex, 1 ms, 1 | 6.4 s | 1.7 s | 1,545 | 1,071 |
| `sem_t`, 5 ms, 2 | 4.6 s | 1.6 s | 1,451 | 961 |
| mutex, 5 ms, 2 | 9.0 s | 2.3 s | 1,080 | 755 |
| `sem_t`, 20 ms, 2 | 4.8 s | 1.9 s | 557 | 422 |
| mutex, 20 ms, 2 | 8.4 s | 2.4 s | 536 | 415 |

**Test.** `test_a_lock_whose_unlock_does_not_fault_reaches_each_of_three_nodes` in `memory.turns`.

**Cost.** Those locks gave a quarter to a half fewer turns, since each crossing moves pages. An offer asks every node that has the segment, and in a cut it delays its unlock or post.

**What failed.** The rest first ran by the clock. A worker that had just waited was then due at its first unlock, and the first row fell to under a third of its turns. Now only a thread's time awake counts.

**What is left.** An offer is a race among the other nodes, with no queue, so a node that is slower than its rivals gets fewer turns. It was not run on a real network. An offer needs a socket, so a thread in a chroot or with its own seccomp filter makes none, and has only the earlier guesses, as spin locks do.
