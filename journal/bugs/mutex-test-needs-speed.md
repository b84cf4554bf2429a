# A test of a mutex in a hot page timed out on a busy host

`test_a_mutex_in_a_pinned_page_wakes_its_sleepers` waited 60 s for one node to make 500 remote executions. It timed out once in CI, and in both runs on four overloaded cores.

**Cause.** Nothing hung: all eight programs kept counting. Five lockers each take the mutex every 20 ms. Once a turn takes over 4 ms, they queue up and sleep in the futex.
Their waits and wakes move the page, which spends its credit and unpins it. Turns are slower while the page moves, so the queue stays. After each short pin, the wait for the next doubles, up to 16 s.

**Is it new?** The build from before previewed recalls and bulk proofs falls into the same state. The builds took turns on four cores of a machine with a load of about 100.

| | Before | After |
|---|---|---|
| Runs that reached 500 within 8.4 s | 2 of 5 | 2 of 5 |
| Remote executions in the other runs | 103, 330, 355 | 195, 196, 321 |
| A steady program's additions in 4.8 s, on 4, 2 and 1 cores | 870, 819, 919 | 640, 766, 588 |
| The same beside three busy loops | 702, 684, 693 | 639, 537, 277 |

The last two rows are single runs. They suggest that a moving page now costs more on overloaded cores, which would make the queue likelier. That cost was not traced, nor measured on idle cores.

**Fix.** The test assumed a speed. It now ends its lockers when their node has had 100 misses, lets the other programs pin the page again, and starts new ones.
It still needs 500 remote executions, every locker's end and the exact total. On that machine it passed in 17 to 50 s, on one to three cores.

The product is unchanged: a mutex whose users queue up makes its page move.
