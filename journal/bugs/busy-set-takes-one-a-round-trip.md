# A busy set served one take in each round trip

Found by a model's study of the calls' speed. With a round trip of 2 ms, a set whose values were far above zero served about 950 calls a second, however many processes called.

**Cause.** A call that [crosses a post on its way](call-outruns-signal.md) gets an offer, since it might have slept until then. That held for any post, even at a value of 30,000. A take of several semaphores then waited for the last one's claim.

**Fix.** A take can have slept only if a value has since risen from below what it wants. So the set dates rises from 0, and from below 64, apart from other rises (`SemaphoreMoves`). While offers are open, it allows for all that the sleepers could take.
Sixty processes on six local nodes then made 16,000 calls a second on one set, where one alone made 310.

**What is left.** A take of more than 64 still gets an offer after any rise. One of 2 to 64 gets it after a rise from below 64.

**Tests.** `Expiries.ATakeThatCrossesAPostGetsAnOfferOnlyIfItCouldHaveSlept`, and the scenarios `busy-counters-take-three-hops` and `take-on-its-way-leaves-a-later-post`.
