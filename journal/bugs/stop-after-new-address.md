# After a machine returned at a new address, its stop moved no shard

Found in 0.4.0 by the model tester `operator`. `drain --shards-only` said at once that the machine held no shard, while it held
1,536 copies.

**Cause.** The command turned "this node" into a name, and found the machine's dead entry under it.

**Fix.** The agent picks the node once, and the drain follows its id. With no name, that is the agent's own id. Given a name,
`drain` prefers a node that answers, and `forget` one that does not.

**Test.** `test_a_drain_knows_its_node_from_namesakes_living_and_dead` in tests/cli/test_leaving.py.

**Cost.** Nothing measurable.
