# A firewall test sometimes needed no new connection

**Found by** CI. `test_a_node_hears_of_its_expulsion_though_new_connections_are_dropped[one_node]` waited 90 s for an expulsion. With eight copies on three cores, 8 runs of 24 failed.

**Cause.** The test was wrong. Its firewall drops dials to node 3, and nodes 3 and 4 then send large messages. But a connection carries frames both ways, and node 3 can still dial.
If its sender ran first, it made every connection that node 4's needed. In each failed run both senders ended with status 0, nothing stalled, and so there was nobody to expel. With a second's lead for node 3, 3 runs of 4 failed.

**Fix.** Node 4 also writes long runs of pages. Those have a lane of their own, on which node 3 has no reason to dial. The messages, the firewall, the limits and the assertions are the same.

**Wrong guesses.** The changes to relaying were suspected first. Next were connections left from the cluster's start, so both nodes were made to write pages. Then 4 runs of 32 still failed, since node 3 dialled on that lane too.
