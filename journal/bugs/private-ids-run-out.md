# Private sets and queues made in turn ran out at half the stated number

**Found by** the model tester `guards`: ENOSPC at 98,530 of each, over several key spaces.

**Cause.** One lap over the shards served all three kinds, so each of two kinds got every other shard, of 192 slots.

**Fix.** A shard has 98,304 slots for named spaces ([same-key-enospc](same-key-enospc.md)), so half the shards hold 50 million.
A lap for each kind was built too and taken out: it only spreads load, and it moved the objects of a simulated hop count.

**Tests.** `SpaceSlots.NamedSpacesLeaveIdsForTheDefault`, `Registry.OneKeyCanMakeEverySegmentAndEachHasASlot`. **Cost.** None.
