# Putting a page shard's head at its writer

## The problem
A save went from the writer to the head, to the tail, and back: three hops, and 1.75 crossings of the network for each page on 4 nodes.
A write right took three hops too. Another node's unsaved page took six: reader, head, tail, writer, head, tail, reader.

## Options
| Option | Verdict |
|---|---|
| Count the writer's clean copy as one of the two | Rejected. If it is cut off with the holder, released pages give SIGBUS, where today they wait |
| Move single extents, and leave pointers at their hashed shards | Not built. It is a new protocol, and is needed only once shards have several writers, past about 2 GB in all |
| Count page commands in the steering of [object shards](moving-heads.md) | Rejected. That wants 23 calls a second, and a stencil saves an extent a few times a second. It would also follow readers |
| **Weigh saves, and exchange whole chains** | Chosen. The move is the existing one, so the cluster keeps the same chains and the same safety argument |

## Who, and when
A move should be made once staying has cost as much. Everything is counted in bytes, with a hop worth 64 KB: that is 25 µs at 2.5 GB/s,
and 0.4 ms at 170 MB/s. A save scores its size and two hops. A move costs 32 hops and the shard's size for each copy. So it takes
four saves of a whole extent, or 16 of one page.

- Other writers count half against the leader, and the head's own node counts one and a half. One of two equal writers then gets the head and keeps it.
  Five random writers move nothing.
- A quarter of the bytes that are fetched count against it too. Reads come from tails, and one writer's shards have only about four.
- A burst moves nothing. Large saves must go on for 200 ms, and small ones for 800 ms. At first both had 200 ms. An existing scenario of 70 locked
  writes then paid for the move and ended before it had gained: 6.6 hops a round, where 6.5 are allowed.
- The writer gives up a shard that it does not write: the smallest, and if possible one with the same nodes, so that nobody's memory grows. Ties are
  scattered, or a run of shards would lose all its seats on that node. A writer of every shard moves nothing.
- A node takes no shard once half its room for objects is used, or while a repair or a drain is under way. Shards over 5 MB stay.

## Previewed recalls
The head now shows a recall to its holder at once, and the committed one still follows from the tail. The holder obeys only as far as it could
have acted unasked, so it drops no page for which it has a request open.

The first trial checked that when the preview came. But a recall can wait out a page's dwell time, and a request can be opened meanwhile.
If the preview then never commits, the shard grants the write right without data, to a node that has dropped its copy. So a preview
that cannot be obeyed at once is forgotten. This was found by reading, and the simulator's 3,000 seeds had not shown it.

More than four readers get no previews, since each is one more packet for the head.

## Results
Hops are from the simulator (`src/sim/page_hop_scenarios.cpp`).

| | Before | With previews | With the head at the writer too |
|---|---|---|---|
| a write right, or a save | 3 | 3 | 2 |
| another node's unsaved page | 6 | 5 | 3 |
| lock, write a page, unlock | 10 | 10 | 8 |
| crossings for a page of `slab`, on 4 nodes | 1.75 | 1.75 | 1.00 |

A move stalls one write, by at most 15 hops in 100 seeds. [cost-of-a-save.md](../measurements/cost-of-a-save.md) has the times: the agents
use a quarter to a third less, and on loopback the bandwidth is the same, because the writer's loop sets it.

`tests/memory/test_page_heads.py` crashes the writer or another node while heads move.
