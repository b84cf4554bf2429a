# A node whose TCP was blocked was expelled, and then given shards again

**Found by** the model tester `core`, in 0.4.0 and again after [the fix that got such a node expelled](tcp-wall-never-expelled.md).

**How it showed.** Ten seconds after its expulsion the node "answered again", and 1,230 shards began moving to it. They never arrived, calls on healthy nodes hung, and nobody complained.

**Cause.** The map could not reach the node, so it never learnt that it was expelled and never asked for a new incarnation. Its datagrams cleared the suspicion, so it got seats. And links reported only peers that had an incarnation.

**Fix.** An expelled member stays suspected while it still asks for its old lease. Links report every peer that may hold programs or shards.

**Tests.** `Council.AnExpelledNodeThatCannotGetTheMapIsGivenNoShards` and `LinksTest.ReportsAnUnsuspectedPeerThatHasNoIncarnation`.

**Cost.** None. Such a node now stalls the cluster once, and its programs stay frozen until the wall opens.
