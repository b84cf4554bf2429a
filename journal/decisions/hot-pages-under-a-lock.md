# Hot pages under a lock

## Problem
On 16 machines 1.8 ms apart, every pinned pattern took about 2.6 ms an access. Whole-page sums under a semaphore cannot
be pinned, and a writer took 8.6 ms: nine hops. Its first instruction loads, so it fetched the page to read (three hops).
Its third stores, so it asked again (three), and that waited for the recall of the last users' copies (three).

## The load that is about to be a store
| Option | Why, or why not |
|---|---|
| ask to write wherever a thread wrote after its last read | a node that only reads this time could lose the page in a crash |
| run the loop at the shard | needs vector arithmetic in the interpreter, and the thread's private page in the visit |
| **read the thread's code** | no guess: the store follows within 16 instructions, at the same address, with no branch between |

The agent already reads code for visits. `src/core/x86/foresee.cpp` needs to understand only addresses, so it covers
floating point and any vector width, and follows a pointer that is stepped in between. Unoptimised code recomputes its
addresses and gains nothing. Reading code takes a few system calls, so it starts only after a thread has read and then
written a page of that segment, and ends after 16 loads that led to no store.

## The copy that nobody will read
A copy kept after a release is useless if another node always writes before this one returns. The shard's conflict
count cannot decide this, since dropping the copies makes the conflicts vanish. So each node keeps a score for the page
(`src/core/pages/cache/passing.cpp`). A recall adds 1. When a dropped page comes back, its hash adds 1 if it has changed and takes 3
if not. The page is dropped at each release while the score is positive. The weights were reasoned, not swept.

## Measured
32 nodes on a shared 32-core machine, single runs of 1.5 s, before and after 625ed89. The two changes were not timed
apart.

| | Write p99 | Worst read | Accesses a second |
|---|---|---|---|
| before | 3.2 ms | 11.3 ms | 2,200 |
| after | 0.92 ms | 2.9 ms | 3,000 |

## What is left
Flat out this pattern is nowhere near 10 times the plain protocol, and no page protocol can take it there. Each
semaphore has one holder at a time, and passing it on takes five hops. A writer's fetch and save add three each, and a
reader's fetch three. Plain, the average is 12.5 hops; now it is 9.5; with free pages it would be 5.

A profile agrees that it waits and does not compute. `perf record` over all of `bench/hot-designs sums-flat --seconds 6`,
start-up included, found 36 s of processor time in 18 s: two cores of 32. The agents had 85% of it. Over half was in
the kernel, led by switching tasks (10%) and releasing spin locks (13%), and no function of Keyspan's reached 2%.
That run, beside other work, made only 860 accesses a second.

The page now moves 320 times a second on a quiet machine, against 185 before and a target of 200. Each write is one move,
so the target was met only by being slow. Only running the loop at the shard would lower it.
