# `accept-loss` reported success when nothing was lost yet

**Found by** the model tester `t-ops`, who ran it straight after `recover forget`.

**Cause.** It starts only those shards again that the node's map shows as lost, and a shard is lost only once the council has forgotten its machines. The command printed the same line either way.

**Fix.** It says how many shards start again and how many still wait. If none is lost and some wait, it fails and names the next step.

**Test.** `test_accept_loss_fails_while_the_shards_only_wait` in `cli.recovery`. **Cost.** None.
