# A worker that had given its lock back was not spread

**Found by** a model tester. Its script later passed only because the manual had been reworded, which was no fix. The promise is back.

**Cause.** The stand-in went by a mark that says only that the process has used `SEM_UNDO`.

**Fix.** The agent asks the shards that the undo list has used. A list that is shared, or has a call open, counts as having adjustments.

**Test.** `test_a_worker_that_has_used_undo_stays_only_if_an_adjustment_is_left` in `spread.placing`.

**Cost.** One round of questions at the start of such a worker.

**Not taken.** Summing the process's own operations is wrong if a `SETVAL` has come between them.
