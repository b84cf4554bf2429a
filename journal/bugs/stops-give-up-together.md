# Stops that waited behind a stuck drain gave up together

**Found by** a model tester, by reading the fix of [restart-all-when-full](restart-all-when-full.md). With one drain that had no room, the stops of both holders of a queue waited for their turn, and failed
in the same second. A failed stop still stops, so a restart of both lost the queue.

**Cause.** A stop in the queue had the same 30 s of patience as the drain before it, and a drain kept its turn for ever.

**Fix.** A stop waits for its turn as long as the council answers, enough nodes stay and no shard lacks a holder. A draining node loses its turn when none of its shards has moved for 70 s, by when a stop has gone.
So stuck stops go one at a time, each after the repair of the last. If that repair does not come, they go together, as a shutdown must.

**Tests.** `Council.AStuckDrainKeepsItsTurnForLongerThanAStopLastsButNotForEver`, and a part of `test_a_stop_waits_while_bytes_move_and_fails_when_none_do` in tests/cli/test_leaving.py.

**Cost.** On a cluster that is too full to drain, each stop that finds no room takes one or two minutes, for as long as its loss can be repaired. Eight nodes at 81% of the manual's figure had not all stopped after 200 s, where they took about a minute.
