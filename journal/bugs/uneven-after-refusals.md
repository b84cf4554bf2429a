# After a short cut, a full cluster stayed full on some nodes and half empty on others

**Found by** `patterns_test.py`, once its user had [wide slabs](weak-tests.md) beside the memory hog again.

**How it showed.** In one run of four, that user got ENOMEM after a blackout of 0.4 s. Five nodes that had held 220 MB each held 117 to 319, with even numbers of shards.
On seven nodes with room for 108 MB each, cutting four off for a second left 62 to 134 MB, for good.

**Cause.** The council counts seats, and knows no sizes. When more nodes are suspected than there is room for, the repair moves every empty shard, and the large ones are refused and stay.
The balancing then gave the returned nodes a fair sample of the others' shards, on top of the large ones that they had kept.

**Fix.** The leader remembers the chain from which a repair took each shard. Before it balances, it moves the shard back if that chain is sound again. The seven nodes then end with the bytes that they began with.

**What failed.** With one try for each shard, a node ended with 46 MB in one cut of six. It had probably refused its own shards while it still held others'. There are now three tries.
Balancing in the same step as the moves back left a node with no data at all after a change of leader, since only its large shards were free to go. It now waits for the next round.

**Tests.** `Council.NodesThatWereCutOffBrieflyGetTheirOwnShardsBack` and `Placing.AMoveBackThatIsRefusedIsTriedAgainButNotForEver`.

**Cost.** A map entry in the leader for each repaired shard. A returning node is sent as many shards as before. Balancing, and so a drain, can start up to three rounds of 1.5 s later.

**What is left.** A new leader has no record of earlier repairs, and a machine that restarts is not known as the one that left. Both are balanced by seats alone, and only sizes in the council would change that.
With the leader paused during the cut, the worst of three runs that printed their sizes ended with 79 to 106 MB, inside the room of 108. 0.4.0 reached 134 in each of three.
