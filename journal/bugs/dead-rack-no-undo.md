# A dead rack's undo was never applied if it held most of the nodes

**Found by** the model tester `cluster`, in 0.4.0.

**How it showed.** Four nodes of seven, all of one `domain`, lost power. Every shard was repaired, but the four stayed suspected, so their locks never passed on. Nothing said why.

**Cause.** The leader expels nobody while most nodes are silent, since the fault is then more likely the network's. That rule ignored domains, and had no end.

**Fix.** Silent nodes that all belong to one domain of several are one failure, and are expelled after the lease. Otherwise the hold lasts 60 s, and is logged. It is only a courtesy: expelling after the lease is always safe.

**Tests.** `Council.ADeadDomainIsExpelledAfterTheLeaseWhateverItsSize` and `Council.MostNodesAreExpelledInTheEndIfTheyStayAway`.

**Cost.** If the council keeps its quorum while most other nodes are cut off for over a minute, or while one large domain is for over a lease, their programs are now killed at the heal, as a minority's are. A cut and a death look alike,
so one of the two had to give. An outage that takes the council's quorum still expels nobody.
