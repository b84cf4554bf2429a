# A node that heard only TCP lost a large message

**Found by** a model tester. A firewall dropped the UDP that came to a node, and up to half a second later a message of 6,000 bytes was sent. It left the queue and reached nobody, in 8 of 8 tries.

**Cause.** The offer came by TCP, and the claim left by UDP. The small result went as a datagram, and was only ever sent again as one, until the node was expelled. It is the mirror of [blocked TCP](blocked-tcp-loses-messages.md).

**Fix.** If data packets of calls come close behind a frame and time out twice, the connection gets one copy of them. The tester's script then received the first message and found the second still queued, in 4 of 4 tries.

**Test.** `LinksTest.WhatFollowsAFrameArrivesThoughNoDatagramDoes` failed without the fix.

**Cost.** One more frame after 350 ms with no receipt, on a connection that has just been used.

**Rejected.** Copying every late datagram to a connection would give a slow node a handshake with each of its peers.

**What is left.** If the copy comes after the node has frozen, and it is then expelled, the message is lost as in [dead-receiver-takes-message](dead-receiver-takes-message.md).
