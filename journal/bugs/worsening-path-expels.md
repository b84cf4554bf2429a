# A node was expelled when one path lost TCP and then UDP

A reviewer found this by reading [the fix for hidden blocks](doubled-calls-never-relay.md). No release had it.

**How it showed.** TCP was blocked between two nodes, so their calls went in datagrams. Within 4 s their UDP was cut too. One of them was expelled in 3 runs of 3, though a third node relayed everything.

**Cause.** The peer counts as stalled until a knock is answered. The knock went through the relay, but its receipt always took the direct path.
Its kind: a peer that was relayed round a firewall was assumed to take datagrams. After a later cut, each stall of the relay sent calls down the dead path for 2 s.

**Fix.** A receipt goes back the way that its knock came, and counts only for the path in use. Datagrams stand in for a relay only while direct pings are answered.

**Tests.** `test_two_nodes_that_lose_tcp_and_then_udp_are_relayed` in tests/faults/firewalls_test.py, and the two `WorseningPath` tests, which move the cut through each stage. All three failed without the fix.

**Cost.** None.
