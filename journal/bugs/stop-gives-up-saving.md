# A stop abandoned its last save after 20 s, in silence

Found in 0.4.0 by the model tester `operator` and by `cluster`. On a 100 Mbit/s link, an agent with 400 MB of unsaved pages ended
20 s after SIGTERM with status 0. About 42,000 pages were lost, with no fault at all.

**Cause.** The last save had a fixed deadline. The unit had another, of 10 minutes.

**Fix.** One rule, in `agent/headway.cpp`, serves the stop and `keyspan drain`: give up only after 30 s in which no save was
confirmed, no shard left a draining node, and no node copied a piece of a shard for a change of members. The agent then logs what
it leaves and ends with status 1. The unit has no time limit, and no longer hides a failure of its `ExecStop`.

**Test.** `test_a_stop_waits_while_bytes_move_and_fails_when_none_do` in tests/cli/test_leaving.py.

**Cost.** A stop can take as long as its data needs. A stop with nowhere to move the shards, as of a cluster's last machines,
leaves the unit in the failed state.
