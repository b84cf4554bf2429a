# One node that stalled now and then kept every copy in one rack, and hung every drain

**Found by** the model tester `t-ops`, before any release, in the fix of [uneven-after-refusals](uneven-after-refusals.md). One node stalled for 0.6 s every 3 s.
Drains of other nodes never ended. A rack that returned got no lasting copy, so the other rack's power cut lost every shard.

**Cause.** A round that moved shards back did nothing else, and each suspicion gave those shards new tries, so no other round came. A move back also ignored domains.

**Fix.** Every round empties draining nodes and parts copies that share a domain. Only evening out the load waits for the moves back. Tries are renewed only after a round without any,
so that comes too. No shard goes back to a chain with fewer domains.

**Test.** `Council.ANodeThatStallsNowAndThenHoldsUpNoDrainAndNoBalancing`.

**Cost.** None.

**Not bugs.** A move back ignores which nodes are full, on purpose: a node refuses what it cannot hold, and the shard stays where it is. A new leader knows of no repairs, and balances by seats.
