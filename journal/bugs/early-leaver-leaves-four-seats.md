# A drain left four voters, and two crashes froze them

**Found by** a model tester, beside [the fix for the other order](drain-gives-up-needed-vote.md). 0.6.0 does the same. This bug is open, and no fix was built.

**How it showed.** Of five listed machines, one drained and waited for its job. A second crashed and was repaired, and a third crashed. Every program froze, though three agents ran. Nothing was lost.

**Cause.** The leaver is unseated at once. A dead voter keeps its seat unless another is leaving at that time, so four seats stay, and need three answers.

**Untried.** Unseat a dead voter whenever there are four seats and no candidate. That would also unseat one that is only restarting.

**Test.** `test_three_of_five_voters_go_on_after_a_drain_and_two_crashes` is expected to fail.
