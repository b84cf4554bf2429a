# A node whose TCP was blocked was never expelled while small calls went on

**Found by** the model tester `core`, in 0.4.0.

**How it showed.** On 12 nodes that made a few `semop` calls a second, one node's TCP was blocked. Page reads on the other 11 still waited a minute later.

**Cause.** A link reports its peer after 10 s without progress, and progress on any lane started that time again. Small calls travel as datagrams. Clusters of up to nine nodes escaped by luck: there a link seeks a relay, which stalls its calls too.

**Fix.** Progress clears the time only if no other lane is being retried. The reads then ended after 15 s.

**Test.** `LinksTest.ReportsPeersThatNoConnectionReachesThoughSmallCallsDo`.

**Cost.** None.
