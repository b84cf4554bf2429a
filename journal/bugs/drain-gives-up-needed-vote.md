# Beside a dead voter, a drain gave up a vote that the council needed

**Found by** a model tester. It came with [our own fix](dead-voter-makes-stop-freeze.md), and was never released.

**How it showed.** Of five listed machines, one had crashed, and one was draining and waited for its job. A second crash froze every program, though three agents ran.

**Cause.** The leaving voter lost its seat and the dead one kept its own. That left four voters, of which three had to answer, and only three could.

**Fix.** Beside a leaving voter, the dead one always goes first. That takes no working vote, and leaves three voters that are well. It replaces the choice between the two.

**Test.** `AStopBesideADeadVoterLeavesACouncilThatBearsAnotherCrash`, which failed on all ten seeds without the fix.

**Cost.** A voter that is silent for 1.5 s during another's drain must be given a seat again when it returns.

**Not changed.** A drain that begins with all five well leaves four voters, as in 0.6.0. Those bear one crash.
