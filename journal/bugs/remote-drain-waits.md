# A drain from another node waited for ever on a stuck last save

**Found by** the model engineer who fixed [drain-never-fails-on-stuck-save](drain-never-fails-on-stuck-save.md). Reading it again showed a second endless wait: the drain of the last machine that `council` lists, from any node.

**Cause.** Once a node holds no shard, the map does not say what keeps it. The command took everything for a program that still runs.

**Fix.** The agent asks the draining node, once a second, whether it has programs and how far its last save has come. Only programs may take for ever. A save that stands still, a council that keeps the node,
or no answer fails the command after 30 s with that reason, and the drain goes on. A node's own drain asks in the same way, so its special case is gone.

**Test.** tests/cli/test_remote_drain.py, which also shows that a program is still waited for.

**Cost.** One small message each way a second, while a command waits.
