# Totals left out lost shards in silence

**Found by** a model tester. After two crashes, `keyspan space list` and `ipcs -us` showed 175 of 200 sets.

**Cause.** A lost shard gives no answer, and both add up those that do.

**Fix.** `space list` says so, as the listings of `ipcs` do. No right count exists, since every copy of those objects' records is gone.

**Tests.** `TestLostShards` in `known.sites`.

**Cost.** One more request to the agent.

`SEM_INFO` and its like were [fixed later](totals-omit-lost-shards.md).
