# A voter without TCP could not make up a majority

A model tester found this. 0.6.0 has it too.

**How it showed.** One voter's TCP was blocked, and another crashed. Calls waited until the firewall went. Nothing was lost.

**Cause.** The suspicion is too large for a datagram, and needs the blocked voter's copy. So [handing over](udp-only-leader-stays.md) did not help.

**Fix.** If no quorum has had the whole log for a second, the leader cuts what a voter lacks into datagrams of 400 bytes, and sends 64 with each heartbeat until it has them all.
A leader that needs this has the voters count their connections, and hands over to one with twice as many, since news of the map still needs TCP.

**What failed.** At first a blocked leader handed over only once a minute. It often had an entry that the other voter lacked, so it was elected again, and then committed maps that nobody could get: 9 seeds of 10.
Now later entries do not wait that second, and it hands over again whenever all its entries are committed.
The pieces were also 1,100 bytes at first, and an entry that fitted one datagram was never cut. A model tester stopped the council with a link that passed only 1,000 (`narrow-voter-stops-council`). `AVoterThatOnlySmallPacketsReachStillCounts` tests that.

**Tests.** `AVoterThatNoConnectionAtAllReachesStillCounts` blocks or crashes the leader, or neither. It failed for every seed without the fix, and passed 200 with it.
`test_calls_go_on_after_a_voter_crashes_while_anothers_tcp_is_blocked` in tests/faults/firewalls_test.py was an expected failure.

**Cost.** Up to 0.5 MB/s of datagrams to each voter while a commit waits for it. Calls on the blocked voter's shards still wait about 15 s for its expulsion.
