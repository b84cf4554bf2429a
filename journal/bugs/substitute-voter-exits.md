# A substitute voter exited after a whole restart

A known issue of 0.6.0, [first seen there](partial-shutdown-loses-shards.md). It also failed `test_most_nodes_can_stop_at_once_and_then_all_of_them` in one run of five on busy cores.

**Cause.** The leader took the substitute's seat 100 ms after the recovery, before that voter had heard of the commit. It then could not tell its log from a fork, and exited with status 75.

**Fix.** Earlier reasoning looked only at the voter, which cannot know. The leader can: for its first 3 s it unseats no healthy voter that still has no map. The voter's own rule is unchanged, so safety does not rest on the wait.

**Test.** `test_substitutes_that_were_the_whole_council_stay_up_when_the_listed_machines_return`, which was the expected failure.

**Cost.** The listed machines get their seats back a moment later.
