# A firewall at one node got another expelled

A model tester found this in 0.6.0.

**How it showed.** TCP to the leader's port was dropped. The node that next dialled it was expelled, and the leader only later.

**Cause.** Witnesses answered a knock on the connection that the knocker had dialled. So both nodes scored alike, and the tie spared the leader.

**Fix.** A witness always answers on a new connection of its own.

**Test.** `test_a_node_that_can_dial_but_not_be_dialled_is_the_one_to_go` in tests/faults/firewalls_test.py. A first version ran under load, and passed on 0.6.0 too.

**Cost, and what is left.** A reconnection for each knock, during a dispute only.
