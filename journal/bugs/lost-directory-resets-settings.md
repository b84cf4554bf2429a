# Losing shard 0 reset the limits and caps

A model tester reported this in 0.6.0. After `accept-loss`, `default` had the stock limits and no quota, and root's defaults and caps were gone. A get that was retried just then could also meet the stock limits on any reborn shard.

- **Cause:** Only the directory kept the policy, and a reborn one published empty settings. A get was checked against the limits before it waited for the reminder, and in `default` it did not wait at all.
- **Fix:** The policy goes to every shard with the default space's settings. A reborn directory takes the newest from the others before it answers anything. Every get on a reborn shard first waits for its reminder.
- **Test:** `SpaceSettings.TheDefaultSpacesAndRootsPolicyOutliveTheirShard`.
- **Cost:** A change of the policy starts a round to the shards. It does not wait for that.
