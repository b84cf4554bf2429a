# Tests looked for a chain that their cluster did not have

**Found by** a model that ran older suites on overloaded cores. A copy of the set-up of `test_no_write_of_a_message_outlasts_its_nodes_expulsion` made 1,328 queues and never returned.

**Cause.** The tests were wrong. They make objects until one has its copies on two given nodes, and assumed that every two nodes share a shard. Two nodes that are suspected together as a cluster starts are given shards later, and then take both seats of each. That cluster's only chains were nodes 1 and 2, and nodes 0 and 3. The layout was even and at rest, and no promise says more. With five nodes, six of the ten pairs then have 1 to 4 objects of 300, and one start had only five pairs.

**Fix.** Those tests use `PairedCluster`, which looks at the chains of 300 queues and starts afresh unless every two nodes share one. That happens before the test begins, whose limits and assertions are the same. It is used in `clients.ends`, `exits`, `held_calls` and `bystanders`, in `cli.leaving`, in two tests of a minority in tests/known, and in `test_msg_info_counts_the_queues_of_one_moment`.

**Test.** Two of four agents were stopped for 1.5 s as soon as they were admitted. That left only two pairs in 7 starts of 12. Four of the tests, run twice each in that way, then hung or failed in 7 runs of 8. All 8 passed with the fix, each after one more start.

**Wrong guess.** That two agents which start late cause it. With four nodes one of them is a voter, and the council waits for it.
