# A fault scenario was eased when a fix slowed a full queue

**Found by** us, in rereading [late-semop](late-semop.md). When `full-queue-recovers` failed, its messages were shortened until 74 fit in place of 64. It has 0.4.0's workload and limits again.

**Cause.** A message now keeps its room for five hops, so 64 move at most 14,200 a second, and the scenario offers 12,000. Three faults used up the difference.

| Fix, each on top of the last | messages a second when behind | seeds that fail |
|---|---|---|
| A send blocks at once if those in line will take its room | 10,700 for half a second, then 12,950 | 22 of 22 |
| Heavy callers are not taken for a crowd as they begin | 12,950 | 5 of 30 |
| A claim waits only for earlier offers that compete with it | 13,050 | 3 of 100 |

A caller counted toward a crowd until it had sent enough in one window to be heavy. So thirty heavy ones were sent to aggregators, and then back. Now its parcels are taken off the count when it turns heavy, and a crowd must last two windows.

A claim behind any competing offer used to wait for all earlier offers, of every type. A silent node could hold it up for nothing.

**Tests.** The scenario, `Crowding.TakesHeavyCallersForNoCrowdWhereverInAWindowTheyBegin` and `Handover.AReceiveWaitsOnlyForEarlierOffersThatCompeteWithIt`.

**Cost.** Aggregators start 250 ms later.

**What is left.** The margin is thin. The ten seeds that the tests run pass, but in 3 of 100 a process is still late at the deadline, and any change of protocol deals the seeds anew. Of the 4.9 ms that a message keeps its room, 4.5 are hops.
[Since fixed](handshakes-stall-a-crowd.md).

**Reasoned and dropped.** A sender cannot be summoned before the offer that makes its room, or pass an earlier one in line: either lets a dead sender use room that was made after its death.

## Since the claims

[A claim](deaf-node-loses-messages.md) adds two hops, during which the message must keep its room. So 64 messages move at most 10,200 a second, and no implementation can carry the scenario's 12,000. Seed 1 moves 8,570 when it is behind, where it moved 13,050.

The load was first cut to 7,200, or 84% of that, and a model tester rightly called it looser. It is now 7,900, which is 92%, as 12,000 was of 13,050. The stall and the deadline are unchanged, so the backlog has to drain with as little to spare. Seeds 1 to 40 pass, and seeds 1 to 10 all fail at 8,600.
