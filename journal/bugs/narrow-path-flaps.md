# A path that dropped large packets was left and retaken for ever

**Found by** the model tester `core`, in 0.4.0.

**How it showed.** With packets over 1,500 bytes dropped between two nodes, a program that passed 8,000-byte messages made 18 rounds in 50 s. With all TCP between them dropped, a worse fault, it made 1,861.

**Cause.** While it relays, a link knocks on the direct path with a frame, which was empty. It passed, the link went back, and the next large frame stuck for 4 s.

**Fix.** The knock carries 20 KB of padding. So does the council's, by which it judges which of two nodes is worse connected. The same program then made 1,810 rounds.

**Test.** `LinksTest.KeepsItsRelayWhileTheDirectPathDropsLargePackets`.

**Cost.** 10 KB a second for each peer that is reached round a firewall.
