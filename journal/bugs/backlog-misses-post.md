# A call that was shown asleep missed a post

Found by a model tester. It got EINVAL, or slept for ever.

**Cause.** It was still in the backlog behind an offer.

**Fix.** Only a sleeper at its home is shown in state S.

**Test.** `LateAnswers.ACallBehindAnOfferIsNotShownAsleep`.

**Cost.** None.
