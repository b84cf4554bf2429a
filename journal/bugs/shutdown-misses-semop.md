# A saving shutdown missed a semop that an undo had woken

A model tester found this in 0.6.0. Calls that had returned were missing after the restore.

- **Cause:** An undo passed the hold.
- **Fix:** In a still space an undo waits in its set's backlog, even that of an expulsion. A saving shutdown lets its killed programs' exits go.
- **Test:** `Snapshots.AnUndoWakesNobodyUntilTheHoldEnds` and `Snapshots.AnEndThatServesACountedSleeperStaysUnseenDuringAHold`.
- **Cost:** An exit waits for the hold if its set has a sleeper that a count has shown.
