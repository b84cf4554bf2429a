# Turns for threads that run flat out

Turns have since been [deleted](progress-on-hot-pages.md).

## Problem
Flat out over four pages, pinning gave 1.0 to 7.2 times the plain protocol, against a target of 10. No cheaper visit could
close that: 32 threads that each wait for a round trip would need one of 120 µs to reach 10 times the plain spin locks.
Yet a thread that stayed on one page did 1.7 million accesses a second by moving it. With four pages, a thread that got
one made 1.3 accesses on average and then missed on another.

## Choice
A thread in a burst takes a *turn*: all the pinned pages that it has been using in one extent, in one request, held for
400 µs or half a visit's time. The pages stay pinned meanwhile.

- **Visits pass the queue of turns.** The pages cross their shard at every move, and a visit takes no time there. So a
  thread that works between accesses waits for one turn, not for 32.
- **The first fault after a turn is a visit.** A turn often ends inside a critical section. The visit finishes it, where
  the queue would have left every other node spinning for a whole round.

The price is the worst stall of the threads that take turns: a round of 32 takes about 50 ms, where visits took 2. Pages
in a turn can also be lost in a crash, as any that move can.

## What went wrong
All on 32 nodes of a shared machine, single runs.

- **Pages granted one by one fell out of step.** Each page's queue reached a node at a different time: tickets ran at
  7,500 a second. The shard now grants a turn's pages together (3.9 million). It stops doing so while an ordinary
  request waits for one of them, since that node may be keeping the others.
- **A thread that wrote once and then only read took write rights for ever**, against the promise that a reader loses
  nothing. The simulator did not find this; rereading the guarantee did. Each turn now hashes its pages before and after.
  Forgetting a page after two turns without a change cut the status table from 3.4 to 0.4 million, because a thread that
  meets a read-only page has no time to write the others. Such a turn now counts a quarter as much.
- **A turn's reads and writes were granted at different times**, so some threads never showed that they wrote the rest:
  the least-served node of the status table had 2% of its share. Both halves are now granted together (893c078): 49%.

## Telling a burst from work
Turns win only if the work between accesses is under about a turn's length divided by three times the nodes: 4 µs here.
That has to be measured through a thread's processor time, which includes being woken and waking the agent.

| Rule | Flat out | With 20 µs of work |
|---|---|---|
| each visit took under 40 µs, plus that margin | 0.1 to 4 million, and some threads never qualified | not run |
| the least lately was under 30 µs, plus the margin (d93fb10) | 1.7 to 2.2 million | 16,500 and a p99 of 60 ms, against 29,200 and 3.7 ms before turns |
| two of 32 were under 10 µs, plus the margin | 1.2 to 1.5 million; the least-served thread had 1% of its share | 27,600, 3.2 ms |
| the same with 7 µs, less the thread's cheapest recent stop (03dd677) | 2.9 to 3.7 million; 7% to 36% | 30,500, 3.8 ms |

The machine's load varied more than the flat-out column does. With no work the measure has a median of 30 µs and a 90th
percentile of 54, but a sharp floor: 3% of visits are under 9 µs. With 20 µs of work only 0.1% are under 17. So the floor
is the signal. The rule is still imperfect: on a quiet machine some threads with 20 µs of work take turns, and some with
none wait long for their first.

Not built: timestamps from perf events, which would be exact but need a ring for each thread; and watching the pages
during a turn, which sees no reads. A thread whose hot pages lie in different megabytes gets no turns.
