# A snapshot showed a worker's end without its last message

A model tester found this in 0.6.0. It was usual with one slow link.

- **Cause:** The worker's undo woke a sleeper in a shard that had not yet copied.
- **Fix:** A shard stays still until it has copied, so the shards may still go on one by one.
- **Test:** `Snapshots.AnUndoWakesNobodyUntilTheHoldEnds`.
