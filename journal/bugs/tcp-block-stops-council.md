# One blocked connection and one crash stopped the council

**Found by** the model tester `core`, in 0.4.0.

**How it showed.** TCP was blocked between the leader and one voter, and the other voter crashed. After 45 s the map had not changed, the dead node showed as up, and its lock was still held.

**Cause.** The entry that suspects a node is larger than a datagram. Heartbeats still passed, so the leader kept its quorum, but it could commit nothing, and seats change only when the log is idle.

**Fix.** The same as for [the map](tcp-block-starves-map.md): an entry that is sent again also goes through a third node.

**Test.** `Council.AVoterThatNoConnectionFromTheLeaderReachesStillCounts`.

**Cost.** While the blocked voter is needed, each large entry takes 0.3 s more.
