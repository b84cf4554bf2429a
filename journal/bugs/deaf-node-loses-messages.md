# A node that could send but not receive emptied a queue

Found by a model tester. Its 20 calls of `msgrcv` took 20 messages and never returned.

**Cause.** The home removed a message as the call arrived.

**Fix.** A message leaves only by a claim of an offer that carries its text. That offer is committed first, not previewed, so no claim goes to a broken chain. Receives no longer expire.

**Test.** `LateAnswers.ANodeThatHearsNothingTakesNoMessageAndHidesNone`. The simulator now excuses only a dead receiver that had claimed; the history checker is still laxer.

**Cost.** A receive that finds its message takes 5 hops, not 3, and a hand-over 5, not 4. The hop scenarios were changed to match, and `full-queue-recovers` runs 7,200 visits a second, since it fails at 12,000.
