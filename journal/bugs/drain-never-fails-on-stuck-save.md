# A drain whose last save could not finish neither ended nor failed

**Found by** the model tester `t3-ops`. Two machines were down, and a third had unsaved pages for their shards. `keyspan drain` there said for ever that it waited for programs.

**Cause.** The command knew of no obstacle once a node held no shard.

**Fix.** On the node itself, a last save that stands still for 30 s fails the command with that reason. The agent stays and keeps the pages, as before.

**Test.** The part `with_pages_for_dead_machines` of `test_a_stop_waits_while_bytes_move_and_fails_when_none_do` in tests/cli/test_leaving.py.

**Cost.** None.

`keyspan drain NAME` on another node [was fixed later](remote-drain-waits.md).
