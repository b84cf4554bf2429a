# A sleeper that lost the race for a post put its page at risk

**Found by** a model tester.

**How it showed.** Two nodes slept in `sem_wait`, and one post ended one wait. The other node crashed, and the page was lost in 7 of 128 tries.

**Cause.** Every node wakes its sleepers when the word changes, where Linux wakes one. The loser took the right to write for a compare-and-swap that failed.

**Fix.** A woken sleeper's first store to its word runs at the page's shard, and takes no right.

**Test.** `test_a_sleeper_that_no_wake_chose_takes_no_right_to_write` in `memory.rivals`.

**Cost.** The winner makes one more round trip if it then needs the page.

## Conditions, read-write locks and static programs
A second model tester found that waiters on a condition variable or a read-write lock store to other words, and more than once. A woken sleeper's first four stores near its word now run at the shard, and its loads there are never taken for the start of an update.

A traced thread's stores cannot run at a shard. But a traced program's wakes are all passed on, and choose as Linux does. So the watch now leaves a traced sleeper alone for 250 ms after its word has changed, and 2 s longer if a wake has asked for it. By then the winner has put the word back.
If no wake asks, the node goes back to waking at once in that segment. A sleeper is also woken once it has missed 16 briefer changes with no wake, or a busy lock would starve it (`test_a_static_sleeper_gets_a_lock_that_is_only_briefly_free_with_no_wake`).

**Test.** `test_the_loser_of_a_post_takes_no_right_to_write` in `memory.rivals`, with four kinds of lock, dynamic and static.

**Cost.** A dynamic winner makes up to three more round trips. A static hand-over waits for the routed wake, which the watch could overtake before. Neither was timed.

## What is left
- In a threaded dynamic program, the agent stops no thread that is the first, has children or can run a handler, since the stop would move signals between threads. Such a loser still fetches the page, and its case of the test is expected to fail. So does any loser if `pages.pin` is off.
- A traced loser does so once a word in its segment has stayed changed for 250 ms with no wake for this node. A dynamic waker causes that, and so can a lock that another node's own sleepers keep busy. The static cases of the first test are expected to fail.

| Idea, not built | What stands against it |
|---|---|
| Pass on all of a dynamic libc's wakes too | That blocks signals, which [redirects the first thread's](unlock-redirects-signal.md), and a sandbox may forbid it. |
| See every `FUTEX_WAKE` with a BPF hook, and pass on what is left of it | It would be exact for any libc, and is the next thing to try. The turns that keep a busy lock fair rely on the watch's prompt wakes. |
| Take the right before waking, if the word still differs at the shard | A waiter that never stores would then hold one. |

## An attempt: stop those threads anyway
A woken sleeper makes only a few stores, so we let the agent stop any thread for them. The expected failure with a handler then passed. But signals went astray with no fault. On each of three nodes, a threaded program took turns at one mutex for 5 s, and got SIGWINCH every millisecond.

| | As it is | With the stop |
|---|---|---|
| A worker waits for the mutex: handlers that ran there, and not in the first thread | 2 of 7,231 | 45 of 8,165 |
| The first thread waits, with no handler: EINTR from another thread's timed `recv` | 0 | 1,236 |

The kernel queues even an ignored signal for a traced thread, and wakes another thread if that one is stopped. So sparing only the programs with handlers would not do.

**Verdict: tried and failed.** It trades a page that a crash must hit within 200 ms for wrong answers in plain use, so it was undone. That does not show that no fix exists: the BPF hook above is still untried.
