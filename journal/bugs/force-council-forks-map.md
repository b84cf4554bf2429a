# `force-council` on a leader that had been cut off aborted its agent, and lost last copies

**Found by** the model tester `t-ops`. The leader was cut off. The other two voters committed one change and lost power. The command was then given to the old leader.

**Cause.** Its log ended in a change that was never committed, and the members had another of the same version. The forced election committed the first, and recovery took a member's map only if it was newer.
The members' requests then activated moves of the same epoch that had no copy.

**Fix.** After a forced election a member's map wins a tie. If the log is newer than every member that answers, a late one with that same version is turned away, since nobody can tell which map it has.
Only the last change can be in doubt, as the leader proposes one at a time.

**Test.** `Council.AForcedCouncilPrefersTheMembersMapToItsOwnOfTheSameVersion`. The tester's script passed 5 of 5.

**Cost.** A forced recovery fetches one map.

**Set aside.** Dropping the last change always would forget an activation that only the dead had seen, and serve an old copy.
