# One blocked connection kept a node on an old map for ever

**Found by** the model tester `leads`, in 0.4.0.

**How it showed.** With TCP blocked between the leader and one node, another node crashed. About 310 shards were never repaired, and calls on healthy nodes waited until the block ended.

**Cause.** News that does not fit a datagram goes by TCP. The council took a detour only when datagrams failed, so the leader reconnected for ever, while the node's renewals made it look well.

**Fix.** `Post::resend` is now the one way to repeat an unanswered message. It takes a new connection, and also sends a copy of a frame through another member, a different one each time. The publisher and
[Raft](tcp-block-stops-council.md) both use it. A relayed frame does not start a detour for datagrams, since it says nothing about them.

**Test.** `Council.AMemberThatNoConnectionFromTheLeaderReachesGetsTheMap`.

**Cost.** A repeated frame is sent twice. Behind a block each large change arrives one retry late, since the direct path is always tried first.

**Not chosen.** Passing the news on through the map's own tree would have mended this case with no new code, and left Raft's log with the same hole.
