# A signal took back a post that had returned

Found by a model tester. The first sleeper got EINTR, and the second its unit.

**Cause.** Only GETNCNT and GETZCNT made a waker wait for the claim.

**Fix.** Showing state S does too, also for queues.

**Test.** `LateAnswers.AWakerWaitsForASleeperThatWasShownAsleep`.

**Cost.** Such a post waits for the claim, or for the expulsion of a dead sleeper.
