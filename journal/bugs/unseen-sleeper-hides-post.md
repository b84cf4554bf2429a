# A post passed a sleeper that had been shown asleep

A model tester found this in 0.6.0, while checking [the fix for a simpler case](signal-undoes-post.md).

**How it showed.** A, B and C slept in turn, and `/proc` had shown B and C asleep. During 80 ms of lost packets a post returned, and then A and B were signalled. Both got EINTR.

**Cause.** A waker waited only if its offer went to a sleeper that had been seen. A's lapse passed it on too late.

**Fix.** Showing a sleeper marks its rivals that are ahead of it. The first version marked every earlier sleeper, and the next model tester showed a post to another semaphore waiting 2.5 s for one (`look-holds-waker`).

**Test.** `LateAnswers.AWakerWaitsForThoseAheadOfASleeperThatWasShownAsleep`.

**Cost.** Their wakers wait for a claim too, and each such look walks them.
