# Restarting every machine at once lost nearly all shards, if the data did not fit on two

**Found by** the model tester `t-ops`, before any release. The fix of [restart-all-loses-shards](restart-all-loses-shards.md) had been tried only on a nearly
empty cluster. With six nodes of 256 MB and a segment of 190 MB, 3,000 of 3,072 shards were lost, and every key gave EIO.

**Cause.** The council accepted all stops but two, so every shard was sent to those two. They filled up, and after 30 s their own stops went ahead, with both
copies of almost everything. The four draining agents kept the old map alive, so it was not even a clean restart.

**Fix.** Stops take turns ([a domain at a time](rack-stop-sigbus.md), if there are several), because the nodes keep room for the shards of one node only. The leader accepts a stop once no node that answers is giving up shards,
and a second has passed, in which the last one's command sees that it is done. A stop that gives up then takes only one copy with it. `keyspan drain` is not
queued, since it fails harmlessly.

**Test.** `test_a_restart_of_every_node_at_once_loses_nothing[more than two nodes hold]` in tests/cli/test_leaving.py.

**Cost.** Stopping or restarting many machines at once takes about two seconds for each, plus the time to move its shards.

**Set aside.** An eighth of the nodes at a time would be quicker, but need not fit in a full cluster. Marking stops in the map would change the council's log.
