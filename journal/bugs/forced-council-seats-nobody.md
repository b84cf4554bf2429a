# A council forced from a blank log could not seat former voters

A model tester found this in 0.6.0.

**How it showed.** It kept one voter, whose next stop froze the cluster.

**Cause.** Former voters took the new lineage for a rival.

**Fix.** A learner accepts any lineage from the leader that answers its Hellos.

**Test.** `FormerVotersTakeSeatsInACouncilThatABlankNodeWasForcedToForm`. It was not run against the old code.

**Cost, and what is left.** The leader still remembers only one slow learner.
