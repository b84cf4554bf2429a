# The council's knock could not tell which node had the narrow port

**Found by** a model tester. Its report and script were not kept, so this entry rests on the finding's name and on the code.

**How it showed.** One machine's port dropped large packets, and a healthy node was expelled.

**Cause.** When two nodes cannot reach each other, each knocks on other members, and the council expels the one that gets fewer answers ([quarrels](../decisions/quarrels.md)). A knock was a few bytes.
It passed the narrow port, so both nodes looked equally well connected.

**Fix.** `Knock` carries the same 20 KB of padding as [a link's knock](narrow-path-flaps.md), since commit 1953883.

**Test.** `Council.ALinkDisputeIsBlamedOnTheNodeWhosePortDropsLargePackets`, which expels the healthy node without the padding.

**Cost.** 20 KB for each knock and its answer, only during a dispute.
