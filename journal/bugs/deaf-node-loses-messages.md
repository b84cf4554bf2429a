# A node that could send but not receive emptied a queue

Found by a model tester. Its 20 calls of `msgrcv` took 20 messages and never returned.

**Cause.** The home removed a message as the call arrived.

**Fix.** A message leaves only by a claim of an offer that carries its text. That offer is committed first, not previewed, so no claim goes to a broken chain. Receives no longer expire.

**Test.** `LateAnswers.ANodeThatHearsNothingTakesNoMessageAndHidesNone`. The simulator now excuses only a dead receiver that had claimed. The history checker excuses only one whose machine can have heard the text, and the three cuts of tests/faults/deaf_test.py each lose three or four messages on 0.6.0. The cut of TCP first caught it in only one run of two, since every sender soon waited for a queue that the deaf node kept.

**Cost.** A receive that finds its message takes 5 hops, not 3, and a hand-over 5, not 4. The hop scenarios were changed to match, and [a full queue moves a third fewer messages](full-queue-eased.md#since-the-claims).
