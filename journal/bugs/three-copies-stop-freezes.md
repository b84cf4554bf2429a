# With three copies, a stop that left two nodes froze them

A model tester found this in 0.6.0.

**How it showed.** Three listed machines of five were stopped, each with status 0, and all programs froze.

**Cause.** The last could not drain, and only a drain passes a seat on.

**Fix.** A stop drains down to two nodes, and chains shorten once fewer than three members are not draining. The first try also counted suspected members out, which dropped third copies needlessly; the chaos test showed it.

**Test.** `StopsLeaveTwoNodesServingThoughThreeCopiesAreWanted`. It was not run against the old code. The council tests' check of chain lengths now allows two copies in this state.

**Cost, and what is left.** A stop that leaves one node still ends with status 0, and that node waits.
