# A cut started a time-out again

**Found by** a model tester, as a regression from [time-out-spent-on-the-way](time-out-spent-on-the-way.md). A `semtimedop` of 6 s succeeded at 9 s, after a short cut. Another tester saw from the code that another sleeper's lapse would do the same, with no fault.

**Cause.** Each offer or passing over ended the sleep, and the next sleep got the whole time.

**Fix.** The node keeps the first deadline. A sleeper that was passed over has at least a second left when it is back, or its whole time if that is less. Another's lapse adds nothing.

**Tests.** `LateAnswers.ALongTimeOutKeepsItsEndThoughItsCallWasPassedOver` and `LateAnswers.AnothersLapseLengthensNoTimeOut`. **Cost.** None.
