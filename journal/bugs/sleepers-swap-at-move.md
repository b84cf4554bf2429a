# Calls that blocked during a failover woke in another order

**Found by** our own reading; a model tester wrote the script. Receivers called 30 ms apart while their queue's head was dead, and got their messages node by node.

**Cause.** Each node sent its open commands again as it heard of the new head, which ran them as they came. A thread that `/proc` showed asleep already had its place, so only a clock could tell.

**Fix.** A command that is sent again says when it was made, and each node then says that it has sent all. The head waits for that, and runs them by those times. Each node's own stay in sequence, and none has been answered, so any order is safe.

**Test.** `test_receivers_that_block_during_a_failover_keep_their_order`.

**Cost.** A move stalls its calls for one more hop, or for 250 ms if another node has just fallen silent. Each node sends two small messages for each move of an object shard.

**What failed.** With one message, a move took two hops more, as nodes met the new head for the first time. They now greet it when the move is published.
Letting a late sleeper pass younger ones was set aside: a post that is sent again can arrive between the two.

**Limits.** The order is as good as the nodes' clocks. A node that is over 250 ms late goes behind, as it would on any slow path. So can one that has never used the shard, above 64 nodes.
