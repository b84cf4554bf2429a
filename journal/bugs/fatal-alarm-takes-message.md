# A receiver that its alarm had killed took a later message

Found by a model tester. It showed in a cut, and behind a long save.

**Cause.** Only a handler made a node refuse an offer.

**Fix.** A fatal signal does too. That alone let a kill take back an earlier send, so [a waker waits for a sleeper that was seen](signal-undoes-post.md).

**Test.** `test_an_alarmed_call_leaves_what_is_posted_later_in_a_cut`.

**Cost.** A sleeper that nobody saw asleep may leave what was posted just before its death. Two tests now look at its state first.
