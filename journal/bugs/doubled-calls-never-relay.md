# Datagrams hid a blocked connection

A model tester found this in [the fix for stuck answers](mixed-burst-loses-messages.md). No release had it.

**How it showed.** With one pair's TCP blocked and 1% of packets lost, large messages fell from 350 a second to 20, and stayed there. No third node relayed them.

**Cause.** Stuck frames were also sent in datagrams. Their receipts passed for the connection's progress, and a lost one was noticed only after half a second.

**Fix.** The stream starts again as ordinary datagrams, whose losses are mended at once. The peer counts as stalled until a knock gets through, so it is relayed or reported as before.

**Test.** `KeepsItsRelayWhileTheDirectPathDropsLargePackets` and `ASlowPathWithBlockedConnectionsIsRelayedBeforeItIsReported` run on the lane of calls again, and on that of pages.

**Our mistake.** The second of those had failed with the first fix. We took the test for outdated, and moved it to another lane. It was right.

**Cost.** A knock of 20 KB every few seconds while a connection is stuck.
