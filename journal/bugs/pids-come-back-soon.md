# A dead process's pid came back at the very next fork

The model tester `t3-clients` found it. With 2,100 live tasks on a node, each fork took the pid that the last had freed, so a client got a dead client's reply. On an idle node a pid came back after 2,000 forks, where Linux goes round at least 32,768.

**Cause.** Init rewound the cursor whenever it was past the middle of the range. Once the lower half was full it always was.

**Fix.** The turning point is now the middle of the *free* pids, found from both ends at each rewind, and it leaves at least 128 above it. That also replaces the special case for a full upper half. A pid comes back only after half of the node's free pids have been used.

**Test.** `test_pids_go_round_beside_a_lower_half_that_is_full` in tests/clients/test_full_node.py. Before, the shortest return was 1.

**Cost.** A rewind looks at the whole range, not half. So that a full node's cursor is watched no less, init looks again at once after one.

**What stays** is `pids-come-back-soon`: 2,000 forks on an idle node. Linux has 4,194,304 pids, and a node's range must be fixed before the cluster's size is known, so 1,048 nodes get 4,000 each. No rule within a range can reach 32,768. A cluster of 150 can set `pids_per_node` to 27,000.
