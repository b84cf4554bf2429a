# Totals left out lost shards in silence

**Found by** a model tester. After two crashes, `keyspan space list` and `ipcs -us` showed 175 of 200 sets.

**Cause.** A lost shard gives no answer, and both add up those that do.

**Fix.** `space list` says so, as the listings of `ipcs` do. No right count exists, since every copy of those objects' records is gone.

**Tests.** `TestLostShards` in `known.sites`.

**Cost.** One more request to the agent.

**What is left** is `totals-omit-lost-shards`. `SEM_INFO` and its like could fail with EIO, but programs call them to find the highest index, so they could then not list or remove the objects that remain. A message from the shim is possible, and was not built.
