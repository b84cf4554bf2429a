# A node that no connection reached kept its lease on an old map

**Found by** the model tester `t-ops`; 0.4.0 has it too. One node of 24 lost its TCP, or just its large packets, and then another crashed. The dead node's `SEM_UNDO` on
a set at the walled node was never applied, so a waiter on a healthy node slept on. `status` showed nothing wrong.

**Cause.** A large change of the map travels only by TCP, [directly or through a third node](tcp-block-starves-map.md). The leader renewed the lease whatever version
the node reported. Small calls go by datagram and were acknowledged, so no link complained.

**Fix.** When a member has stayed on one version for 10 s and five repairs, the leader complains of it as a link would. The usual count of connections then
decides which of the two is at fault, so a walled leader stands aside instead.

**Test.** `Council.AMemberThatNoConnectionAtAllReachesIsExpelledOnceItMissesAMap`. In the tester's script the healthy waiter now goes on. The script still exits 1, since it also
waits for the walled node's own program, which stays frozen until the wall opens, as behind any cut.

**Cost.** None in normal running.
