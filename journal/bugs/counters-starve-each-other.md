# With several creators at a limit, `semget` blocked for seconds

**Found by** the model tester `b-core`, as the rest of [get-never-refused](get-never-refused.md). Workers made and removed sets
with room for fewer. Some calls took 3 to 11 s and few gave ENOSPC, where 0.4.0 answered within a second.

**Cause.** Every undecided creator surveyed the shards for itself. Those who counted were granted room during each other's counts, which
spoilt them, and freed room went to whoever asked next. Nothing kept one creator from losing again and again.

**Fix.** Undecided creators stand in line at the census. The first counts, and its count grants or refuses all who were waiting when it
was ordered, oldest first. A suspected node is passed over and counts for itself. This replaces the set of counters and the list of waiters.

**Test.** `Registry.CreatorsAtTheLimitAreAnsweredInTurn` bounds how many calls may overtake one.
`Registry.TheNextInLineCountsForASuspectedCreator` covers the new wait.

**Cost.** If the first in line falls silent, the others wait until it is suspected. A crowd at a limit makes one survey at a time, not one each.
With 24 workers on 4 nodes and room for 4 sets, the slowest call of 6 s went from 1.5 and 2.3 s to 0.15 and 0.27 s (sets held for 0 and 20 ms; one run each, on 3 busy cores).
