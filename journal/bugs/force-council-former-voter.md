# Beside former voters, `force-council` did nothing or made two councils

**Found by** the model tester `t-ops`, before any release, in the fix of [force-council-needs-a-voter](force-council-needs-a-voter.md). Any orderly restart of a
listed machine lets another stand in as a voter, and that one keeps its log. With the listed machines gone, the command on a node without a log did nothing. Typed
everywhere, it made two former voters lead, and the empty rival later threw nodes out.

**Cause.** A former voter refused a candidate with no log, and never heard the operator's word itself. As a candidate it asked only the voters of its old log.

**Fix.** Every forced election asks every member. A node that refuses a forced candidate for its older log takes the word as its own. The word passes only
toward newer logs, so it dies out.

**Test.** `Council.FormerVotersAreForcedIntoOneCouncil`. Its first version missed the rival, since every node followed one leader until an outage made it look for another.

**Cost.** None in normal running.
