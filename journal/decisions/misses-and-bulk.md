# Keeping misses ahead of bulk

## Problem
All page messages between two nodes shared one ordered stream, with a window of 8 MB. A miss makes three hops, and could wait
behind saves or read-ahead at each.

## Options
| | |
|---|---|
| Less in flight | Costs bandwidth on a long link, and only shortens the queue |
| Priorities inside the stream | The queue is in the sockets' buffers, out of reach |
| A second connection, chosen by size | Taken |

Replication needs order only within a shard. So a message over 40 KB takes `Lane::Bulk`, each page message has a number within
its shard and pair of nodes, and the receiver's `Resequencer` holds one that comes early. With 2,048 shards, a miss seldom shares
one with the bulk in flight. The simulator also sends small messages on either lane at random.

In the agent, a miss's page waited for the memfd's lock while a worker filled a whole extent. A fill now gives the lock up every
64 pages. That was not timed by itself.

## Measured
One process misses once a millisecond while another on its node reads 256 MB over and over. Three nodes shared four busy cores, so most
of each wait is for a core. The builds differed in other changes too. In ms, three alternated runs:

| | p50 | p90 | p99 |
|---|---|---|---|
| one lane | 1.4, 1.2, 0.8 | 7.8, 7.3, 8.5 | 29, 29, 52 |
| two lanes, and short fills | 1.0, 1.0, 1.0 | 5.6, 5.7, 6.1 | 15, 15, 23 |

The lane alone took a 3-D stencil on 32 quiet cores from 3.89-4.02 s to 3.52-3.63.

## What remains
Both connections share the wire, so a slow link's own queue still delays a miss unless the link queues by flow. The loop still
maps up to 4 MB at a time, about 0.5 ms, when only one process is faulting.
