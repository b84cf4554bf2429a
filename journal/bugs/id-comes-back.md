# A removed id named a new object after 8,192 creations

**Found by** the model tester `calls`. Beside 2,000 other sets, a loop created and removed one key. In round 8,192 a
`semop` on the first id succeeded, on the new set.

**Cause.** A shard had one 13-bit sequence, and moved on by a slot at each wrap. The search skipped taken slots, so
with a long-lived object in the shard two laps used the same slot and repeated every id.

**Fix.** An id has Linux's shape, 16 bits of sequence and 15 of slot, which gives a shard 32 series of about 61,000 ids.
A series that has been used to its end rests for 31 times its length. If the slot of every series that is awake is
taken, one is used all the same and the object gets a spare slot ([same-key-enospc](same-key-enospc.md)). So a shard
goes through nearly 2 million ids before one comes back, whatever else it holds. Linux takes 4 million; 31 bits shared
by 1,024 shards allow no more than 2. This replaces the section on ids in [ids-and-limits](../decisions/ids-and-limits.md).

A shard that is born again cannot know what it gave out. It used to start elsewhere in the same 8,192 ids, so a busy key
met the old ones at once. Now it starts at an offset in one of series 8 to 15, chosen by its epoch, which a first life
reaches only after half a million creations or with nine objects at once. That is still likelihood and not proof:
certainty needs a record that outlives the shard, and the council's log has no field for one.

**Tests.** `Slots.NoIdComesBackSoonWhateverElseTheShardHolds`, `Slots.ABusyShardsIdsDoNotComeBackAfterItsLoss`, and
`Registry.DeadIdsStayDead`, which now keeps other objects.

**Cost.** Two map entries an object. After a shard's rebirth, a walk with `*_STAT` may cover 16,000 slots.

**Rejected on paper.** One counter for all of a shard's ids is simpler, but either `id % 32768` is no longer the slot,
or every walk covers 32,768 slots.
