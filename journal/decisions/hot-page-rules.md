# How hot pages were served in 0.3.0

The rules and thresholds in one place, as the manual gave them. Lodging and turns have since been deleted, and a visit does more: see
[progress on hot pages](progress-on-hot-pages.md). The reasons are in [pinning](pinning-hot-pages.md),
[lodging](lodging-pinned-pages.md) and [turns for bursts](turns-for-bursts.md). The code calls a visit a remote execution.

A page that many nodes write cannot keep moving: each would wait for all the others. Keyspan chooses how to serve each
page by itself. `keyspan status` lists the hottest pages, whether they are pinned, and the nodes that contend for them.

| Way | What happens | Used for |
|---|---|---|
| moving | The page stays 200 µs on each node, waiters queue fairly, and readers share a turn. | pages with little contention |
| moving, and passed on | A node keeps no copy after its next `msgsnd` or releasing `semop`, so the next writer waits for no recall. | pages that others change between a node's uses, such as sums under a semaphore |
| pinned | The page stays at a shard, on two machines. A thread that touches it *visits*, in one replicated command. | counters, tickets, spin locks, seqlocks and polled tables |
| pinned, and taken in turns | A thread gets all the pinned pages that it uses in one megabyte, for 0.4 to 2 ms. Visits are served between turns. | threads that do only microseconds of work between accesses |

A page is pinned when nodes take it from each other more than about 60 times a second, or as soon as a few writers queue
for it. It moves again when that would fall below 30, or when fewer than a quarter of its visits save a miss. After a pin
that lasted under a second, the page is left alone for 0.25 s, then twice as long each time, up to 16 s.

Pages within one megabyte of a segment share a shard. If several of them stay pinned, all but one are *lodged* at other
shards, chosen from eight, so that no one pair of machines serves them all. A lodged page goes home when a node needs it.

A load that is bound to be followed by a store to the same address, as in optimised code for `a[i] += x`, fetches its
page for writing at once. This starts after one of the node's threads has read and then written a page of that segment.

## A visit

The agent holds the faulting thread with ptrace and sends its registers and up to 48 nearby instructions to the shard.
They run there, atomically, until one is unknown or touches other memory. So a short critical section or a scan of a
table is one round trip. A lock that is taken through a function call costs one for each part.

| | Instructions |
|---|---|
| run at the shard | integer moves, arithmetic, logic, shifts and comparisons, with or without `lock`; `xchg`, `xadd`, `cmpxchg` and its pairs; bit tests; conditional moves and jumps; unmasked SSE, AVX and AVX-512 loads and stores |
| fetch the page | floating-point arithmetic, string and x87 instructions and all others; an access that crosses a page; system calls, futexes included; any access by a thread that has a debugger or Keyspan's tracer, as static programs do |

The two mix freely, and both keep x86's memory order. [The reference](../../docs/reference.md#shared-memory) lists what a program can
notice of a visit.
