# One post let two takes return

Found by a model tester. The first one lost its claim, and its node was expelled.

**Cause.** Its firm offer was taken back.

**Fix.** The expulsion commits the offer, and then applies the undo. Doing so for waits for zero too named a long dead sleeper in GETPID, so those still lapse.

**Test.** `LateAnswers.ATakeThatReturnedOutlivesItsLostClaim`.

**Cost.** None.
