# A node without TCP never heard of its expulsion

We found this while looking for the cause of [a test's failure](firewall-test-needed-no-dial.md).

**How it showed.** All TCP to one node was dropped. It was expelled, and its programs stayed frozen for as long as the block lasted, though UDP passed.

**Cause.** Only the map told a node of its expulsion. The suspicion that comes before it moves many shards, and so needs a connection.

**Fix.** Once the map has failed to reach an expelled node for 10 s, the answers to its renewals tell it. It stays suspected until it has that map.

**Tests.** `test_a_node_hears_of_its_expulsion_though_no_map_can_reach_it` in tests/faults/firewalls_test.py, which timed out without the fix.
`AMemberThatNoConnectionAtAllReachesIsExpelledOnceItMissesAMap` had expected the node not to hear, and now expects that it alone does.

**Cost.** None.
