# A link that dropped large packets lost claimed messages

A model tester found this, in what [an earlier fix](mixed-burst-loses-messages.md) left. 0.6.0 has it too.

**How it showed.** One node's link dropped packets of over 1,280 bytes. Up to five small messages that were sent beside a large one reached nobody, in 2 tries of 4.

**Cause.** The answers to their claims were behind the large offer. Stuck calls went in full datagrams, which stuck too, and the node was expelled with the texts.

**Fix.** Stuck calls go in pieces of 400 bytes, also to a peer for which full datagrams have been given up.

**Test.** `CallsOfAnySizeCrossALinkThatTakesOnlySmallPackets`, which failed without the fix.
The sender in `test_a_node_that_can_dial_but_not_be_dialled_is_the_one_to_go` would now have ended before the dispute, so it sleeps through that.

**Cost.** Three times as many datagrams while a connection is stuck.

**What the first version broke.** On a path that passes no data packet at all, one stall of TCP stuck the calls for good. Each knock got through, and the next frames stuck behind the lost datagrams.
So whatever is unacknowledged is sent again when a knock gets through. `CallsReturnToAStalledConnectionIfNoDataPacketPasses` failed without that.
