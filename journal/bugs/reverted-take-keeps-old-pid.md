# GETPID forgot a holder whose node was expelled

Found by a model tester. It named the holder before.

**Cause.** The firm offer was taken back.

**Fix.** [It is committed](firm-take-passes-twice.md).

**Test.** `LateAnswers.ATakeThatReturnedOutlivesItsLostClaim`.

**Cost.** None.
