# A council log from before a restart made a recovery throw out a living cluster

**Found by** the model tester `ops`, in 0.4.0.

**How it showed.** A node that had once stood in as a voter kept its log through a restart of the whole cluster. When the listed machines later went down, `force-council` on that node threw out the survivors, killed their jobs and voided their
copies. Three voters that came back with such old folders did the same with no operator's word.

**Cause.** Recovery counted as survivors only nodes whose cluster id was the log's. It found none, and took the others for restarted agents, since they answered at the old members' addresses. So it declared a reboot.

**Fix.** Recovery first decides which cluster lives: the one with most nodes that answer. A cluster other than the log's qualifies only if its map is newer than the log, or if it has most of those that answer. It then resumes from a survivor's
map as usual, after calling the members that the log does not name.

**A wrong first idea.** "A running member's map beats any log" would let one node that was cut off before a restart bring the old cluster back, with its old data. "The highest version wins" fails too, because a cluster that is founded
on blank logs counts from 1 again.

**Tests.** `Council.LogsFromBeforeARebootLoseToTheLivingCluster` and `Council.AForcedCouncilPrefersTheLivingClusterToItsOldLog`.

**Cost.** A recovery from a survivor's map can take a second longer.
