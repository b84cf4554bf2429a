# A node on a slow path was expelled, not relayed, when TCP to one peer was blocked

**Found by** the model tester `b3-cluster`, before any release, in the fix of [long-queue-expels](long-queue-expels.md). With a round trip of 330 ms the node was expelled in 3 runs of 3, though three others could relay.

**Cause.** That fix gave each try of a connection eight round trips more, so a relay was sought after 4 s and sixteen round trips. The peer was still reported as unreachable after 10 s.

**Fix.** The report waits for the same allowance, four times over: two direct tries, and both halves of the way round. It is measured only by answers since the stream stalled, so a peer that is silent is reported as soon as before.

**Test.** `LinksTest.ASlowPathWithBlockedConnectionsIsRelayedBeforeItIsReported`.

**Cost.** A peer that answers pings slowly and that no connection reaches is expelled 32 round trips later, and at most 24 s.

## Relaying stopped and started above 350 ms

One read then took 21 s.

**Cause.** A direct answer ends the relaying round a firewall if the relay has been silent for 350 ms. On a slower path it always has, since no answer can come sooner.

**Fix.** That silence must also outlast two of the direct answer's round trips, one for each leg of the way round.

**Test.** `LateAnswersDoNotEndTheRelayingOfASlowPath`, which failed on both lanes without the fix.
It replaces an expected failure on real processes that had never failed. That one delayed only one leg, and allowed each read the time of a whole new search for a relay.

**Cost.** A dead relay is left two round trips later.
