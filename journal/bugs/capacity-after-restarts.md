# After a rolling restart, a segment that had fitted gave SIGBUS

**Found by** the model tester `cluster`: 5 nodes of 256 MB held 200 MB when new, and 142 to 175 MB after each had been
drained and started again.

**Cause.** A segment's consecutive megabytes lie on consecutive shards. The council offered a joining node seats in the
order of their numbers, so it got long runs, and with them most of some segments.

**Fix.** Seats are offered in the order of their shards' multiples of the golden ratio, of which any stretch is spread evenly. The layout also counts
each node's seats in every 32 neighbouring shards. A seat goes to the node with fewer there, and a joining node takes first from the most uneven stretches.

| Most that a node holds of 200 neighbouring shards, after a rolling restart | 5 nodes (share 80) | 8 nodes (share 50) |
|---|---|---|
| before | 172 | 121 |
| the order alone | 99 | 65 |
| with the counts | 86 | 61 |

The order alone is as good as chance, which was not enough: a node has room for 90, and the tester's script still failed in about half of its fills.
Letting the counts override the choice of partner gave 56 on eight nodes, but too many distinct chains on 150, so that two crashes would more often lose a shard.

A new cluster fell short of the manual's formula because that left out the fixed 64 MB of buffers. It now takes 80 MB off the budget, which gives 211 MB here, where 222 fit.

**Test.** `Placing.NeighbouringShardsStayApartWhenEveryNodeIsRestarted`. **Cost.** On clusters of up to 32 nodes, the leader makes a few more passes over the seats when it rebalances.
