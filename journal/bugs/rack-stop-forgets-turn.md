# Stopping the leader's rack still gave SIGBUS to a job on the other

**Found by** the model tester `t-ops`, before any release, in the fix of [rack-stop-sigbus](rack-stop-sigbus.md). The rack's fourth stop came 0.7 s after the others. It waited for a turn, and was given every shard.

**Cause.** Whose turn it was lived only in the leader's memory, and a draining leader hands over at once.

**Fix.** The turn's domain is read from the map's draining members.

**Test.** `Council.ALateStopJoinsItsDomainsTurnThoughTheLeaderHasLeftWithIt`. **Cost.** None.
