# Receives into segments lost messages on a node with no TCP

**Found by** a model tester. Sixteen workers each received into pages of their own and posted a semaphore. Of 60 messages that were sent after their node's TCP was blocked, 5 to 10 vanished, in 4 of 4 runs. This bug is open, and no fix was built.

**Cause.** It was read, not traced. The buffer's pages are fetched before the claim, but a sibling's release gives the right to write them back. The store asks again, behind a save that cannot leave, until the node is expelled.

**Untried.** Keeping the pages until the store, as for [another node's crash](neighbours-crash-loses-message.md). One fix should cover both.

**Test.** `test_workers_that_release_lose_no_message_on_a_node_with_no_tcp` is expected to fail.
