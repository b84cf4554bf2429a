# With one rack off, restarting two machines of the other lost pages

**Found by** the model tester `t-ops`, before any release, in the fix of [rack-stop-sigbus](rack-stop-sigbus.md). Both stops were accepted at once, did not fit, gave up, and took both copies of 27 shards.

**Cause.** A domain's stops went together if the map named any other domain, even a dead one.

**Fix.** They go together only if every shard has a copy on a node that stays, outside that domain. That is the very reason why it is safe.

**Test.** `Council.StopsOfADomainThatHoldsEveryCopyOfAShardTakeTurns`. The tester's script passes. **Cost.** Such stops take turns.
