# A stop called a shard that was being copied at full speed stuck

Found in 0.4.0 by the model tester `operator`. Both holders of a 250 MB queue were stopped together on a slow link. After 32 s,
with the link full, `drain --shards-only` gave up, and every message was lost.

**Cause.** Progress was counted in whole shards.

**Fix.** Each node counts the pieces that its copies' targets confirm. After 5 s with no shard moved, the agent asks all nodes for
that count, since the source of a copy is often the holder that stays. Copies of heads that follow their callers do not count, or
a stuck stop in a busy cluster would never end. A draining agent that gets SIGTERM also stays while its shards move.

**Test.** `test_a_stop_waits_while_bytes_move_and_fails_when_none_do` in tests/cli/test_leaving.py.

**Cost.** One question to each node every 5 s, only while no shard has moved.
