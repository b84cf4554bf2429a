# Hundreds of receives into shared pages stalled for 10 s

**Found by** a model tester, in [the fix that keeps a buffer's pages](neighbours-crash-loses-message.md). It was never released.

**How it showed.** With no fault, 1,200 threads on each of two nodes received into 12 shared pages. Rounds that should take under a second took 10 or 20. It did not happen with 400 threads. No message was lost.

**Cause.** Fetches and stores share a user's 256 threads in the agent. On both nodes all of them were fetches, which waited for pages that the other node kept for its stores. Those stores had no thread, so only the keeps' limit of 10 s ended it.

**Fix.** A fetch starts only while fewer than 192 of its user's threads are taken.

**Test.** `OutputCopier.FetchesThatWaitForAStoreLeaveItAThread` failed without the fix. The tester's script stalled in 3 runs of 3 before. After it, 30 rounds took at most 1.3 s each.

**Cost.** A user has at most 192 fetches under way on a node, in place of 256.

A tester later ran 45 crowded rounds on this fix with no stall. With 192 receives waiting for a paused node's pages, the same user's receive into another segment waited too. That is in the row `lost-inbox-stalls-queue`.
