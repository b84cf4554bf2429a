# Two tests of stops looked for a state that lasts 20 ms

**Found by** a run of the tests on an overloaded machine. `test_a_signalled_voter_waits_for_its_turn_behind_a_stop_that_finds_no_room` found its voter dead.

**Cause.** The test polled the status for `draining`. A draining node with no programs gives up its incarnation at once, and then shows as `expelled`. In a traced run that took 20 ms, and a poll every 0.3 s never saw the state.
The agent had waited 73 s for its turn, and rightly ended 57 s later. A test that misses the moment takes that end for an early one. The failed run's logs are gone, so this cause is inferred.

**Fix.** The test reads the line that the agent logs as its turn comes, and still demands that it is alive then. So do its wait for the first drain, and the same wait in `test_a_stop_waits_while_bytes_move_and_fails_when_none_do`. The other tests that look for this state keep a job on the node.

**Not changed.** `keyspan status` calls such a node expelled while its shards move.
