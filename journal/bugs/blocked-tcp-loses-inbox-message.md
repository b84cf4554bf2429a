# Receives into segments lost messages on a node with no TCP

**Found by** a model tester. Sixteen workers each received into pages of their own and posted a semaphore. Of 60 messages that were sent after their node's TCP was blocked, 5 to 10 vanished, in 4 of 4 runs.

**Cause.** It was read, not traced. The buffer's pages are fetched before the claim, but a sibling's release gives the right to write them back. The store asks again, behind a save that cannot leave, until the node is expelled.

**Fix.** The node keeps that right from the claim to the store. [Another node's crash](neighbours-crash-loses-message.md) has the design and its cost.

**Test.** `test_workers_that_release_lose_no_message_on_a_node_with_no_tcp` got 53 of 60 messages without the fix.
