# A refused change of settings bound running programs

A model tester found this in 0.6.0. `space set --memory 1M --limit msgmax=100` was refused, but gave valid sends EINVAL meanwhile.

- **Cause:** The count that tries a quota carried all the wanted settings to the shards.
- **Fix:** It carries only the quota. The limits follow once nothing can refuse the change.
- **Test:** `SpaceSettings.ARefusedChangeBindsNoCall`.
- **Cost:** A change of limits takes one more round to the shards.
