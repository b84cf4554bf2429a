# An end was seen before its undo had served a counted sleeper

Found by a model tester. A later signal then gave that sleeper EINTR.

**Cause.** An undo that waited behind an offer was confirmed at once.

**Fix.** If the set has counted sleepers, it is confirmed once applied.

**Test.** `LateAnswers.AnEndBehindAnOfferIsSeenOnlyOnceItHasServedACountedSleeper`.

**Cost.** That end waits for the offer.
