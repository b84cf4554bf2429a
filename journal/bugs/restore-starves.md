# A restore never began beside jobs at their quotas

A model tester found this in 0.6.0. Six jobs that retried after ENOMEM kept a restore, and the changes behind it, waiting.

- **Cause:** It waited for a moment with no count and no sweep in any space.
- **Fix:** It waits only for those that began before it.
- **Test:** `SpaceSettings.ARestoreWaitsForNoLaterCount`.
