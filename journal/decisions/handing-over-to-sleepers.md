# Handing over to a sleeper

## The problem
On Linux the waker finishes a sleeper's call before its own call returns, and programs can tell: a post followed
by a try-take cannot steal. A home cannot do that outright, because it does not know whether the sleeping thread
has been killed, stopped or lost with its machine. So it offers, and the sleeper's node claims. The question is
what the object may do in the round trip between the two.

## Options
1. **Stop the object until the claim.** Plainly right, but at most one hand-off a round trip on each object. Not built.
2. **Assume the claim, and decide again if it does not come.** Built. A call runs at once if its answer is the
   same whatever becomes of the open offers; otherwise it waits in the object's backlog.
   - A set applies an offer to its values and logs it. Posts, and operations on semaphores that no sleeper names,
     go on and are logged too. A lapse rolls the log back and replays the posts one at a time. Merging them would be
     wrong: two posts of 1 serve a sleeper who wants 1, where one post of 2 serves an older one who wants 2.
   - A queue keeps an offered message in place. After a lapse the receivers choose again, oldest first, which gives
     what the sends would have given had the dead receiver not been there.

Blocked senders turned out to need none of this. Linux only wakes them to try again, so an offer to a sender sets
room aside and nobody waits for it. Only as many are invited as fit together, where Linux wakes all that fit alone.
(That later made a convoy, and a set's single log made another: see [crowds.md](crowds.md).)

## Locks: can the claim be skipped?
A call that is all SEM_UNDO is taken back when a dead node is expelled, so the first idea was to grant it with no
claim. That is wrong for a *stopped* thread: it would hold the lock while stopped, and on Linux it is no waiter.

What works is a **firm** offer, which suspicion does not lapse. The node still checks the thread, but then returns
the result at once and sends the claim behind it. Four processes on four nodes of one busy 32-core machine (load
about 22) took and released one lock for 2 s; five alternating runs:

| | lock and unlock pairs a second |
|---|---|
| ordinary offers | 2,468 to 2,699 |
| firm offers | 4,319 to 4,933 |

The price: if the node is dead, calls that could see the offer wait for its expulsion (the lease) and not for its
suspicion, as if it had died holding the lock. That includes calls on the set's other semaphores, unless they are
posts or succeed on semaphores that no sleeper names. Awarding the offer at suspicion would avoid that wait, but
after a false suspicion it could give the lock to a stopped thread, so it was not done.
Only a node that [has just spoken](dead-sleepers.md) now gets a firm offer.

The first version awarded a firm offer at expulsion and let the undo take it back. That was a wrong guess: a dead
sleeper's {-1 on a, +1 on b} would hand b to a live one, and the undo, clamped at zero, cannot take it back. Now an
offer is firm only if it wakes nobody. Then "taken and undone" equals "never taken", and expulsion simply lapses it.

## IPC_RMID waits
The starting design had IPC_RMID award the open offers. Counter-example: receivers A (stopped) and B sleep; a
message is sent; the queue is removed. Linux gives B the message. Awarding gives it to A, and B gets EIDRM. So
removal waits like any other call. That is also less code.

## What the model found
`twin_test.cpp` checks overlapping random calls for linearizability against a naive model. Its first runs failed:
- A signal ended a sleeper with EINTR although a post had already returned. The grant had gone to a stopped thread
  ahead of it, and came back too late. An interrupt now waits for the open offers. This and the next item made 30 of
  2,000 seeds fail.
- A sender that had slept only to leave invited senders their room got EINTR. It is now invited first.
- An undo that waits behind an offer is confirmed at once, so a later signal could overtake it and end a sleeper that
  the undo would have served. That showed in one run of 16,000 or fewer, by three routes; patching the first left the
  other two. Now every interrupted sleeper leaves at one place, when no offer is open and no undo waits. 96,000 runs
  of sets and 96,000 of queues then passed, the failing seeds among them.
- The home counts a stopped thread in GETNCNT until its node reports the stop. That remains; the test does not ask
  for counts meanwhile.

Making interrupts wait had a cost of its own: a killed process's end holds up its whole node, and could now wait a
lease for another node's firm offer. So a dead process's calls are withdrawn, which never waits.

## Exit-time undo does not wait for dirty pages
With `save_before_release`, undo at exit was meant to wait for a save like any release. But a page may not leave
a node until known deaths are committed, so the two would deadlock. The death goes first. The other order could show
a write made after a death without that death's undo, with no fault at all; this order can only lose a page, loudly,
if the machine then crashes before the page is saved.

## Cost
Sleepers stand in lines by the semaphore that blocks them, and the op that GETNCNT reports is worked out only when
asked. Microseconds per operation, Caller and table together, through the in-memory test cluster (one run):

| n = | 90 | 900 | 9,000 |
|---|---|---|---|
| three-semaphore lock handed to one of n sleepers | 5.1 | 5.8 | 6.5 |
| typed receive from n messages | 2.2 | 2.1 | 2.5 |
| send to one of n typed receivers | 5.1 | 5.4 | 6.0 |
| receive with n blocked senders | 4.8 | 5.6 | 6.2 |
| pass over n stopped receivers, each: matching all receivers again | 3.4 | 22.7 | 306 |
| the same, matching only those that the lapse concerns | 3.8 | 4.5 | 5.2 |

Still linear in the sleepers, as on Linux: those with an earlier op that may yet fail, and receivers that exclude
the type sent. Sleepers that want more than there is, or lower types, are passed one by one only on the way to a
later sleeper that can be served.
