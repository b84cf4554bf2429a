# A snapshot's second try waited for writers that had no gate

A model tester found this in [the fix for direct reads](direct-reads-defeat-snapshot.md). No release had it.

**How it showed.** Thirty workers made a scratch segment for each task. A lock spoiled the first try of `--unlocked`, and no later one succeeded.

**Cause.** Every later try flushed until the space had no write right. The gate covered only the segments that existed when the try began.

**Fix.** The gate is used only after the pages' own hold has timed out. The flushes stop after three quarters of the try, whoever keeps writing, and the hold follows.

**Test.** `test_a_later_try_does_not_wait_for_the_writers_of_new_segments` in tests/clients/test_snapshot_transfers.py.

**Cost.** Open transfers have a quarter less time to finish in each try.
