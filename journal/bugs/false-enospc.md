# ENOSPC came below the limit while others created and removed

**Found by** the model tester `calls`: with room for one segment for each of 8 workers, 5% of their calls were refused.

**Cause.** The census refused on an upper bound. A recount's tallies are from different moments, so a worker's removed
object and its next one were both counted.

**Fix.** It grants on an upper bound and refuses on a lower one. A tally says how much its shard has ever made, so two
recounts give the objects that both found, and those existed together between the two. If neither bound decides, the
creator counts again. That happens only when another call has just made or removed something, or holds a grant.

**Test.** `Registry.NobodyIsRefusedBelowTheLimitWhileOthersCreateAndRemove`.

**Cost.** A refusal takes two surveys of all shards in place of one. If the last place is granted to a node that falls
silent, other creators keep counting until it returns or is expelled; they used to be refused. Counting could go on for ever:
see [get-never-refused](get-never-refused.md).
