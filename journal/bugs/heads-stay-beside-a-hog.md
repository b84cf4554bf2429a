# No head moved to a node on which a user was stopped for memory

**Found by** `patterns_test.py`, before 0.4.0. That test was then changed so that it no longer waited for a move.

**How it showed.** Beside a stopped memory hog, most runs saw no head move in 90 s. Other users' calls kept their third hop.

**Cause.** A node dropped every invitation while it rationed anyone. A hog that has been stopped stays rationed for as long as it keeps its objects, though a ninth of the room is still free.
Runs passed when the hog had filled only some nodes.

**Fix.** The rule protects the room that is kept for a repair, so it now asks just that: whether the largest shard that may move fits without it.

**Tests.** `test_heads_reach_a_node_where_a_memory_hog_is_stopped` in `tests/faults/heads_test.py`, which timed out before. Every run of `play_rounds` in `patterns_test.py` waits for a move again.

**Cost.** None. A node that has less than 4 MB of that room still takes no head.

**Seen again, and not explained.** With three copies of the patterns test beside a hog on three cores, two of the three runs that ended saw no head move in 90 s. The logs of one show no suspicion.
A head moves only for a caller that leads by a margin in two windows of 400 ms running, so starved callers may never qualify. That is by reading.
