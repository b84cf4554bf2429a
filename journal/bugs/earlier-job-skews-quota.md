# An earlier job's layout cost a later job its quota

**Found by** a model tester, in plain use on 8 nodes of 256 MB, in 3 runs of 3. 0.6.0 does the same. This bug is open, under `early-sigbus-near-full`, and no fix was built.

**How it showed.** A job with no quota rewrote 200 MB from one node, and its space was removed. The fifth job after it, alone in the cluster, got SIGBUS at 144 MB of a quota of 381. Five nodes held nothing. Without the earlier job, 12 jobs of 12 passed.

**Cause.** Steering gives a writer's node the heads of its segment's shards, which are consecutive. That layout outlives the job, and a later segment's extents can fall on the same run. [The fix for steering](steering-takes-quota.md) stops only new moves.

**Untried.** Deal the page shards out again when the first quota is set, and make the quota wait for that. The council's placement keeps only the counts even, so it would need a new kind of plan. Or never steer pages, which costs every writer a second crossing of the network.

**Test.** The expected failure `test_a_quota_finds_an_even_layout_after_an_earlier_writer` in `clients.space_limits`. It shows the layout, and not the SIGBUS.
