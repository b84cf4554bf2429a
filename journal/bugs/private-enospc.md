# Objects without a key got ENOSPC far below the limit

**Found by** the model tester `calls`: after 255 private sets, the 257th scratch segment (create, attach, IPC_RMID) was refused.

**Cause.** A shard had 256 slots. A node gave a shard another turn at each IPC_RMID, though an attached segment stays,
so all went to the one shard that it headed and had not used for a set.

**Fix.** A shard holds as many segments as `shmmni` can allow ([same-key-enospc](same-key-enospc.md)). To spread the load,
removing a segment no longer gives its shard another turn.

**Test.** `Registry.OneKeyCanMakeEverySegmentAndEachHasASlot` puts every segment in one shard.

**Cost.** A loop that creates and removes private segments visits all shards, so most of its calls take a hop more.
