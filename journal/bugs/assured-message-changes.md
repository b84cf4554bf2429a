# One message arrived twice, and another never

Found by a model tester. It took two cuts and a crash of the head.

**Cause.** After a lapse, one offer id could name another message.

**Fix.** An id names one message for good (`MessageQueue::offer`).

**Test.** `LateAnswers.AClaimTakesOnlyTheMessageThatItsOfferCarried` guards the rule. No test here repeats the crash.

**Cost.** A round trip more after a lapse.
