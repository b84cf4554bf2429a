# One harness for Keyspan and the peer

A ratio is worth quoting only if both sides get the same traffic and the same checks, and the peer is set up well.
So one program drives both through a small `Store` interface. `redis-benchmark` beside our own loop was rejected: it
has no Zipf traffic and checks no answers. A unit test plants five bugs in a store (lost and repeated adjustments;
repeated, reordered and damaged messages) and requires the checks to catch each.

## The peer's best set-up
Debian 12's Redis, one replica a primary, WAIT in the same packet as the command. These are runs of one second on a
32-core guest that had other work, good for choosing and not for quoting.

| primaries | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| 3-counter script, one caller, p50 | 179 µs | | 216 µs | |
| hand-off to a blocked receiver, p50 | 257 µs | | 438 µs | |
| 64 callers, scripts a second | 22,000 | 66,000 | 83,000 and 101,000 | 121,000 |

The first guess was that 8 primaries would be the most worth trying, since the hottest key's shard is the limit.
Sixteen were faster still, and one is best for latency. No count wins every row, so the driver runs 1, 8 and 16 and
compares each row with its best. The peer's script keeps no undo record, which favours it. With 1 or 8 primaries it
did not hold the customer's load (35,000 of 60,000 semop/s with 8). The bare kernel held it with a p99 of 110 µs
from the scheduled moment, which is the harness's own floor.

## Receivers in the mix
The natural model is one blocked receiver for each queue. But Zipf traffic sends about 16% of 40,000 messages a
second to the hottest queue, and one receiver with a 2 ms round trip takes 500: the benchmark would measure its own
bottleneck. So each sender then receives the same type from the same queue. That cannot deadlock, and scales with
the callers. The price is that receivers in the mix hardly ever sleep, so hand-off and waking have scenarios of
their own.

## Meeting without files
Separate machines share nothing but System V, so barriers and results go through message queues. One collector
sending to 6,000 processes at 2 ms each would need 12 s for a barrier, so the processes form a tree of fan-out 32.
Each parent has two queues: with one, a fast child's report could fill it while the parent was still announcing,
and both would block. Starts are set for a wall-clock moment, with notice taken from a rehearsal, so that the time
to release a barrier is not counted in the create race.

## Timing
Open-loop calls are timed from their scheduled moment, so a stall counts against every call that it delays. The time
from the call itself is reported too, to separate queueing from service. Timer slack is set to 1 ns, since the
default 50 µs would be charged to the store. Even so, the bare kernel's p50 is 44 µs from the schedule, against
about 1 µs for the call in a tight loop.
