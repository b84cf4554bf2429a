# Stopping one rack gave SIGBUS to a job on the other

**Found by** the model tester `b-cluster`, before any release, in the fix of [restart-all-when-full](restart-all-when-full.md). Four of eight nodes were stopped together,
with the cluster at 62% of its capacity.

**Cause.** Stops took turns, and those that waited looked like nodes that stay. Copies are kept in different domains, so each leaver gave its shards to the other
leavers of its rack. The last one got a copy of every shard, filled up, and stopped the largest user.

**Fix.** A turn belongs to a domain, if the cluster has several. The budget keeps room for the loss of one, so its stops go together, straight to the other domains.

**Test.** `Council.StopsTakeTurnsButThoseOfOneDomainGoTogether`.

**Cost.** None. Stopping one of two racks a machine at a time still gathers its shards on the last, as in 0.4.0, since the council cannot know that it will go too.
