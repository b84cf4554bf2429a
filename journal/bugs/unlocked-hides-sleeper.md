# `snapshot --unlocked` hid a sleeper

A model tester found this in 0.6.0. GETNCNT missed a blocked call, and a post did not serve it.

- **Cause:** Later calls passed the barred ones.
- **Fix:** Barred semops enter their set before any call that could miss them. Barring only those that would succeed was not built: a contended lock's line would never drain.
- **Test:** `Snapshots.NoCallCanTellThatASleeperIsBarredFromLocks`.
- **Cost:** A job that polls its locks makes an unlocked instant harder to reach.
