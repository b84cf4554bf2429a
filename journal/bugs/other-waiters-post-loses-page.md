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
- In a threaded dynamic program, the agent stops no thread that is the first, has children or can run a handler, since the stop would move signals between threads. Such a loser still fetches the page. So does any loser if `pages.pin` is off.
- A traced loser does so once a word in its segment has stayed changed for 250 ms with no wake for this node. A dynamic waker causes that, and so can a lock that another node's own sleepers keep busy.

| Idea, not built | What stands against it |
|---|---|
| Let the store wait in its fault while the word is as before | The thread would miss its time-out, its EINTR and its cancellation. |
| Let one node wake at a time, and the next look again | The waker's own sleepers take no part, and a waiter that never stores holds up the rest. |
| Have the tracer lend a static thread's registers to the agent | It would be exact for static programs; see [below](#what-is-left-to-try). It needs a protocol between the two that also holds a killed thread. |
| Take the right before waking, if the word still differs at the shard | A waiter that never stores would then hold one. |

## An attempt: stop those threads anyway
A woken sleeper makes only a few stores, so we let the agent stop any thread for them. The expected failure with a handler then passed. But signals went astray with no fault. On each of three nodes, a threaded program took turns at one mutex for 5 s, and got SIGWINCH every millisecond.

| | As it is | With the stop |
|---|---|---|
| A worker waits for the mutex: handlers that ran there, and not in the first thread | 2 of 7,231 | 45 of 8,165 |
| The first thread waits, with no handler: EINTR from another thread's timed `recv` | 0 | 1,236 |

The kernel queues even an ignored signal for a traced thread, and wakes another thread if that one is stopped. So sparing only the programs with handlers would not do.

**Verdict: tried and failed.** It trades a page that a crash must hit within 200 ms for wrong answers in plain use, so it was undone.

## An attempt: pass on every wake
The idea was a BPF hook that sees each `FUTEX_WAKE`, so that only a wake ends a sleep. The shim already sees a dynamic libc's wakes, so [a patch of four lines](other-waiters-post-loses-page.patch) tried the design there first: it passes them all on, and every sleeper waits for one, as a traced one does. The hook itself was not built.

The expected failure with a handler then passed, and so did the six tests of turns at a sleeping lock. These are ranges of three runs on three local nodes, on a machine with a load of over 100:

| | As it is | With the patch |
|---|---|---|
| a semaphore's round trip between two nodes, ms | 7.0 to 11.9 | 3.8 to 9.4 |
| a barrier of three nodes, ms | 4.1 to 6.2 | 4.4 to 5.7 |
| turns a second at a mutex, for each of three processes on one node, in thousands | 213 to 304 | 131 to 202 |
| `a_post_sends_no_signal_to_another_thread` | passes | fails |

A hook would mend the last two, since the waker would not wait. But we were wrong that it is exact:

- The watch must still wake a sleeper whose wake has gone missing, as with its waker's node, and one that a busy lock passes over. Those losers fetch the page as before, so the row would only narrow to what it says of static programs.
- A waker's node cannot know of other nodes' sleepers. So the hook would slow every system call on a machine with a segment, and each wake that is left over would make every node that maps the segment search its threads.
- Keeping such wakes until a node asks for one avoids the searches. But an unlock often wakes nobody, and nothing shows that its wake is older than a sleep, so two nodes could each get one.

**Verdict: it narrows the bug at a cost to every job, and was not kept.**

## A probe: other ways to take a thread out of its fault
A thread could lend its registers by itself, in a held call, if something sent it from its store to the shim. [A probe](other-waiters-post-loses-page.c.txt) tried each way that Linux 7.3 has, without Keyspan. A thread faults again and again for 5 s and is kept for 200 µs each time, while its process gets a signal every millisecond.

| Way | A later thread faults: handlers that ran there | The first thread faults: EINTR in another's `recv` |
|---|---|---|
| none: the page is mapped | 0, in 5,989 stores | 0, in 7,640 |
| a ptrace stop | 387, in 5,561 | 1,730, in 3,548 |
| a signal for that thread | 443, in 8,725 | 0, in 10,604 |
| an abort of a restartable sequence around the store | the thread never came | the thread never came |
| the same, once the page is mapped | 0, in 12,439 | 0, in 12,230 |

A thread that takes any signal also takes those that are due in the first. A restartable sequence moves none, but the kernel repeats a fault without returning to the program. So the page must first be writable, to the thread's siblings too, and that needs the right that we meant to avoid.

**Verdict: no way sends a later thread that can run a handler to the shard.**

## What is left to try
Neither of these was built, and only the second can end the row.

1. **Lend registers after a signal.** By the probe it would be exact for a first thread, and the tracer could take the same signal for a static one. It needs a handler of the shim's for one of libc's own signals, and a second way into remote execution. Later threads with handlers would stay as they are.
2. **Wake such threads only by a wake that chose them, with no time limit.** Their segment is marked on all its nodes before the first such wait, and a BPF hook passes on every wake in a marked segment, even a sandboxed or inline one. An expulsion would wake all. It slows every system call on those machines, a wake that the hook drops is a hang, and each hand-over takes about three round trips and a search.

## An argument that failed
The row was briefly dropped, since a woken loser really stores to the page, and `futex(2)` allows a needless wake. A model tester refuted that. A static sleeper that no wake chose would never have run on Linux, yet here it takes the right to write, and its node saves the page. The bug is open.

**Tests.** The expected failures in `memory.rivals`. `test_a_loser_that_stores_for_itself_has_its_page_saved_unasked` there shows that the risk ends.
