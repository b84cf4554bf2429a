# Timers in many receivers multiplied a queue's traffic

A model tester found this in [the claims of messages](deaf-node-loses-messages.md). No release had it.

**How it showed.** 200 receivers with a 10 Hz timer sent 1.4 GB to empty a queue of 32 MB. With messages of 1 MB it was 28 GB.

**Cause.** A receiver with a handler due withdraws. Every later receiver then shifts by one message, and gets a new text. Calls grew longer, so more of them met a signal.

**Fix.** A receive that would depend on open offers waits in the backlog while those hold 48 KB. The first limit, 256 KB, still sent 400 MB. Giving the lapsed message to the last receiver would send less, but it changes the order in which calls are served.

**Test.** `LateAnswers.FewLargeTextsAreOfferedBehindOneAnother`.

**Cost, and what is left.** Receivers of one type get very large messages one at a time. Offers to receivers that already sleep are not bounded.
