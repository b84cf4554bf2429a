# Stopping seven of ten machines lost shards, with no fault

The wait that is described here has been deleted, and [what was left is fixed](late-stops-lose-shards.md).

**Found by** the model tester `t4-ops`. The batch held all three listed machines, and the other three had ample room. Up to half of the objects gave EIO afterwards.

**Cause.** The stop of the last listed machine went ahead once its own shards had moved, and the council ended with it. The stops behind it got no turn, gave up together, and took both copies of shards.

**Fix.** That machine's `drain --shards-only` returns only when another listed machine has a seat, or nothing has moved for 30 s. It holds no shard meanwhile, and only votes. The order of turns is unchanged.

**Test.** `test_the_council_goes_on_for_the_stops_that_follow_the_last_listed_machines` in tests/cli/test_membership.py.

**Cost.** The last listed machine's stop takes up to 30 s longer.

**What is left.** Stops that begin after it has gone, or that wait 30 s behind one that has no room, still find no council. They fail, say what they leave behind, and stop.
Waiting longer would keep a whole cluster from being shut down, and no shard may move without a council.

The model tester `b6-ops` showed that a trial's council of one machine does not wait at all (`one-listed-batch-loses-shards`). It leaves the cluster as soon as it has drained. That was not tried, and is part of the same issue.
