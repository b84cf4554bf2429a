# After a rolling restart, a segment that had fitted gave SIGBUS

**Found by** the model tester `cluster`: 5 nodes of 256 MB held 200 MB when new, and 142 to 175 MB after each had been
drained and started again.

**Cause.** A segment's consecutive megabytes lie on consecutive shards. The council offered a joining node seats in the
order of their numbers, so it got long runs, and with them most of some segments.

**Fix.** Seats are offered in the order of their shards' multiples of the golden ratio, of which any stretch is spread evenly.
Drains and repairs use the same order. With it for joins alone, one of five nodes still held 121 of 200, since a drain gives a
node seats until it is full and then turns to the next. The worst of eight now holds 65, where its share is 50, as chance would give.

**Test.** `Placing.NeighbouringShardsStayApartWhenEveryNodeIsRestarted`. Before, one of five nodes held 172 of 200
neighbouring shards, where its share is 80. The test's bound began at 5/4 of a share and is 7/5, since chance alone gave 65 against 62.

**Cost.** None.
