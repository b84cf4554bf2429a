# A machine that joined with its TCP blocked stalled every job, again and again

**Found by** the model tester `t-ops`; 0.4.0 has it too. The newcomer was admitted, given shards, expelled after 12 s and admitted again. A job that only called `semctl` stood
still for 29 s of 70.

**Cause.** [An expelled member stays suspected](walled-node-gets-shards.md) only while it asks for its old lease. This one never had a map, so it asked for none.

**Fix.** It also stays suspected while it has no map. The job now stalls once, for 10 s.

**Test.** `Council.ANewcomerThatCannotGetTheMapIsExpelledOnlyOnce`.

**Cost.** None. Ending the first stall too would mean giving no seat to a member until it reports a map, which the map itself would have to record. `keyspan doctor` finds
such a path before the machine joins.
