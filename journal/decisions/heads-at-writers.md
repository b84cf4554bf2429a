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
- A node takes no shard once half its room for objects is used, or while a repair or a drain is under way. At first, shards over 5 MB stayed, so nothing moved above 10 GB of pages.
  Now a larger shard's price counts its spare too: one of 16 MB moves after 50 saves of an extent, which have taken longer than the move will. That is from `unit.replication`, and was not timed on real agents.

## Previewed recalls
The head now shows a recall to its holder at once, and the committed one still follows from the tail. The holder obeys only as far as it could
have acted unasked, so it drops no page for which it has a request open.

The first trial checked that when the preview came. But a recall can wait out a page's dwell time, and a request can be opened meanwhile.
If the preview then never commits, the shard grants the write right without data, to a node that has dropped its copy. So a preview
that cannot be obeyed at once is forgotten. This was found by reading, and the simulator's 3,000 seeds had not shown it.

More than four readers get no previews, since each is one more packet for the head. Nor does the tail, which would learn no sooner.
With previews to the tail too, `pipeline` sent 204 packets a step in place of 174.

## The head's own reads
The tail answers every request, so it sent pages back to a head that had them. It now tells the head only which notices are committed, and the head takes
them from its own outbox. If the epoch has changed meanwhile, it ignores that, since a new tail delivers every outbox again. Reading a segment on each
of 5 nodes took 0.8 crossings a page before, and `table` on 4 nodes fell from 0.76 to 0.50. The gain shrinks as the cluster grows.

## The page at a slab's edge
One slab's last page is the next one's first. A proof covers the whole slab, so both ranks asked for that page as their sweeps began. A trace showed that
whenever the lower rank came first, the upper one waited at its start, and the lower one waited again at its end.

I had planned to have the upper rank hand the page on. It is simpler for the lower one to ask late. A last page that has been recalled before is asked for
when the sweep enters the extent before it. A patient request would not do, since the neighbour always has a copy.

| Misses a step, 4 ranks on 4 nodes | Before | After | At the least |
|---|---|---|---|
| 2-D stencil | 9.9 | 7.2 | 4 |
| 3-D stencil | 11.6 | 7.5 | 4 |
| Fortran stencil | 20.0 | 16.0 | 8 |

In the simulator no sweep waits after its first page, in 100 seeds; before, 22 of 24 did. Three waits remain:
- A page between two arrays is read by one rank while another writes it.
- The Fortran program reads an array in one loop and writes it in the next, and a neighbour asks for both loops' pages at once.
- One extent's computing does not hide the four hops on a slow network.

## Results
Hops are from the simulator (`src/sim/page_hop_scenarios.cpp`).

| | Before | With previews | With the head at the writer too |
|---|---|---|---|
| a write right, or a save | 3 | 3 | 2 |
| another node's unsaved page | 6 | 5 | 3 |
| lock, write a page, unlock | 10 | 10 | 8 |
| crossings for a page of `slab`, on 4 nodes | 1.75 | 1.75 | 1.00 |

On 5 local nodes with a round trip of 4.4 ms, lock, write and unlock took 5.9 round trips at first and 4.6 once the heads had moved. A lock and unlock
alone took 2.2 there, for four hops. With a round trip of 1.5 ms it took 5.4, against 6.4 before. These are single runs on a busy machine.

Runs with 4 ranks made no move in `farm`, `pipeline` and `contention-locks`, 1 in `ring`, 2 in `transpose` and `ping-pong`, and 8 in `inversion`.

A move stalls one write, by at most 15 hops in 100 seeds. [cost-of-a-save.md](../measurements/cost-of-a-save.md) has the times: the agents
use a quarter to a third less, and on loopback the bandwidth is the same, because the writer's loop sets it.

`tests/memory/test_page_heads.py` crashes the writer or another node while heads move.
