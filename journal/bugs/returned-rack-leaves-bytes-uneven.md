# After a rack had returned, the bytes stayed uneven, and new pages gave SIGBUS

**Found by** the model tester `b3-cluster`, before any release, in the fix of [rack-return-sigbus](rack-return-sigbus.md). Six nodes in two racks held 47 MB each. One rack stopped and returned a machine at a time,
and they then held from 25 to 80 MB with equal seats. Growth stopped at 74 to 85% of the manual's figure, in 7 runs of 9.

**Cause.** The rack's first machine refuses shards that hold data and takes the empty ones. The council then evened out counts of seats, and a segment lies on neighbouring shards.
It preferred uneven stretches of shards while counts differed, but did nothing once they were equal.

**Fix.** A layout now also trades seats between two nodes, one for one, where a node leads by three in a stretch of 32 page shards and trails in another. Counts, domains and the sets of nodes that share chains stay as they were,
and each trade lowers the sum of squares, so it ends. So evenness no longer depends on what was refused before.

**Test.** `Placing.ASegmentIsSpreadEvenlyThoughTheFirstMachineOfARackRefusedIt`: without the fix one of two nodes holds all 128 shards. The tester's script passed in four variants of four, with 42 to 51 MB a node at 90%.

**Cost.** A join or a repair on up to 32 nodes moves up to a fifth more copies. The leader's time for a layout is unchanged, at under 20 ms. Larger clusters do not trade, since a node has only a seat or two in a stretch.
