# A listing of `/proc` misses other nodes' processes

**Found by** a model tester. This bug is open.

**Cause.** Each node has its own pid namespace.

**What was built.** A listing gains the pids that the program's arguments name, and for a search by parent [their children](spread-children-unseen.md). The common tools [say when they have missed one](lookups-miss-other-nodes.md).

**Verdict.** A full listing is possible by the same means, and was not built. The manual of 0.6.0 says that a listing is the node's own, and tells users to run such commands on every node. A clean-up script's `pkill worker` that follows it would then end that user's workers on every machine. The shim cannot tell that script from a master that wants them all.

**Test.** `test_a_listing_of_processes_has_those_of_other_nodes` in `clients.known_issues` is expected to fail.
