# A caller could hear of an expulsion before its home did

**Found by** simulator seed 14119, the only failure of 5,600. A node drained, and was expelled when it reported its programs gone, so it was never suspected. Another node heard of that first, and its `GETNCNT` still counted a dead sleeper.
By our reading, a real program could likewise get ESRCH for a process, and then find its lock held.

**Cause.** A command carries a *horizon*, the newest map whose expulsions its sender may have seen, and a head waits for that map. But only other shards' answers raised it, and the sender's own map did not.
Until [inquiries were deleted](../decisions/three-hops.md), the home asked the dead node, and so waited anyway.

**Fix.** A node raises its horizon when its map shows an expulsion. Sending every map's version would be simpler, but calls would then wait after each move of a shard.

**A wrong guess.** We first blamed the checker, which knew the council's newest map. It now uses the caller's own, and the seed still failed.

**Test.** `ACommandFollowsAnExpulsionThatOnlyItsSenderHasHeardOf` in unit.replication.
