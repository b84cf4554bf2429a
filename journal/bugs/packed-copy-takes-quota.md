# A repacked extent left a snapshot's copy uncharged

A model tester found this in 0.6.0. A job got SIGBUS within its quota, and the snapshot succeeded.

- **Cause:** A copy counted as shared until a write right was given out. Repacking, clearing and remote executions also replace a record's storage. In a shortage, the hold itself repacked each extent just after copying it.
- **Fix:** A record counts every replacement, and a copy is charged for once that count has moved. The hold now repacks before it copies.
- **Test:** `PageCopies.AreChargedForOnceTheirRecordHasOtherStorage`.
