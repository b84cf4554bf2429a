# `snapshot --unlocked` hid a sleeper

A model tester found this in 0.6.0. GETNCNT missed a blocked call, and a post did not serve it.

- **Cause:** Later calls passed the barred ones.
- **Fix:** Barred semops enter their set before any call that could miss them. Barring only those that would succeed was not built: a contended lock's line would never drain.
- **Test:** `Snapshots.NoCallCanTellThatASleeperIsBarredFromLocks`.
- **Cost:** A process that looks at a barred semaphore waits, unless it holds a lock.

The first version let the barred calls in before any `semctl`. A model tester showed that a monitor of another semaphore in the set then kept the instant from ever coming (`unlocked-starves-beside-monitor`). `Snapshots.AMonitorLetsNobodyPastTheBarOnLocks` covers that.
