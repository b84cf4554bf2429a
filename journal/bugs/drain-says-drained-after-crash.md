# A drain took a crash for success

Found in 0.4.0 by the model tester `operator`. While `keyspan drain node3` waited elsewhere, node3's agent crashed and was
restarted. The command said "has drained" of a node that was up and held shards.

**Cause.** Any disappearance from the map counted as the end of the drain.

**Fix.** The asked agent follows the node's record through every version of the map. The council removes a node that answers only
when it has drained, so a node that was suspected when last seen did not drain. If the agent skipped enough versions to hide a
death, the command fails too, and says that it did not see the end.

**Test.** `test_a_drain_that_cannot_end_fails_with_the_reason` in tests/cli/test_leaving.py.

**Cost.** Nothing measurable.

**Set aside.** A mark in the member's record would be more direct, but the record leaves the map with the node.
