# A stale preview hung a set

Found by a model tester. Calls still waited after the cluster had healed.

**Cause.** A node kept only the last offer, which could come from a replaced head.

**Fix.** It answers every deferred offer. Keeping the highest id would fail if that one was never committed.

**Test.** `LateAnswers.AStalePreviewReplacesNoOffer`.

**Cost.** None.
