# A node that refused new connections was expelled without hearing so

A model tester found this in [the fix for firewalls](firewall-expels-healthy-node.md). No release had it.

**How it showed.** A firewall dropped only new connections to one node. It was expelled, and its programs stayed frozen until the rule went. If every node dropped them, no expulsion committed, and two nodes froze and thawed every 15 s.

**Cause.** A witness closed its working council connection in order to answer a knock on a new one. A knocker did the same for its second try.

**Fix.** Knocks and their answers have a lane of their own, and each takes a new connection there.

**Test.** `test_a_node_hears_of_its_expulsion_though_new_connections_are_dropped` in tests/faults/firewalls_test.py. Both cases time out without the fix.

**Cost.** One more handshake for each witness, during a dispute only.
