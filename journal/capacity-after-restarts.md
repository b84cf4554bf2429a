# After a rolling restart, a segment that had fitted gave SIGBUS

**Found by** the model tester `cluster`: 5 nodes of 256 MB held 200 MB when new, and 142 to 175 MB after each had been
drained and started again.

**Cause.** A segment's consecutive megabytes lie on consecutive shards. The council offered a joining node seats in the
order of their numbers, so it got long runs, and with them most of some segments.

**Fix.** Seats are offered in the order of their shards' multiples of the golden ratio, of which any stretch is spread evenly.

**Test.** `Placing.NeighbouringShardsStayApartWhenEveryNodeIsRestarted`. Before, one of five nodes held 172 of 200
neighbouring shards, where its share is 80. **Cost.** None.
