# A sleeping `semop` took effect after its handler

**Found by** a model tester. A sleeper that was signalled and then posted to refused its offer, ran the handler, and called again.

**Cause.** That counts the signal as having come before the call, which is false once anyone has seen the call asleep.

**Fix.** A sleeper that has been counted or shown asleep gets EINTR. Its waker waits for the claim, so the post had not returned before the signal. Any other still calls again, since nobody can tell that it had begun.

**Test.** `test_a_counted_sleeper_takes_nothing_after_its_handler`. **Cost.** None.
