# A dead process's pid came back at the very next fork

The model tester `t3-clients` found it. With 2,100 live tasks on a node, each fork took the pid that the last had freed, so a client got a dead client's reply. On an idle node a pid came back after 2,000 forks, where Linux goes round at least 32,768.

**Cause.** Init rewound the cursor whenever it was past the middle of the range. Once the lower half was full it always was.

**Fix.** The turning point is now the middle of the *free* pids, found from both ends at each rewind, and it leaves at least 128 above it. That also replaces the special case for a full upper half. A pid comes back only after half of the node's free pids have been used.

**Test.** `test_pids_go_round_beside_a_lower_half_that_is_full` in tests/clients/test_full_node.py. Before, the shortest return was 1.

**Cost.** A rewind looks at the whole range, not half. So that a full node's cursor is watched no less, init looks again at once after one.

## More of a large range goes round

Init kept up to 25,000 pids in reserve, so that it could sleep for 100 ms. It now sleeps for at most 16 ms, which takes 4,000. So a range of 27,000, which allows 155 nodes, goes round in 23,000 forks where it took 13,500.
A range of 37,000 allows 113 nodes, and passes Linux's 32,768. Init wakes more often on such a node, but still half as often as with the default. The test is `test_most_of_a_large_range_goes_round`.

## Graded ranges by default

The default of 4,000 still gave a pid back after 2,000 forks, even on three nodes. With no setting, the council now gives 16 nodes 37,000 pids, 144 nodes 14,000, 230 nodes 4,000, and the rest 1,000. So 1,055 fit, where 1,048 did.
The price falls on nodes beyond the 390th, which get fewer than before. The council warns of each, and `pids_per_node = 4000` restores the old division.

| Division | Verdict |
|---|---|
| Never below 4,000 | 1,000 nodes leave enough for only 5 large ranges. Not built. |
| 22,000 for 150 nodes | The 151st would get 1,000. Not built. |
| A fixed zone for each grade | Once a zone is full, a node that restarts gets its dead processes' pids at once. Not built. |
| **A quota for each grade, and one cursor through all pids** | Chosen. Every size is a multiple of 1,000, so no gap is wasted. |

The log stores 0 for this setting, and its format is the same. A log that holds 4,000 keeps it, and admits agents with no setting. The tests are `Pids.*` in `unit.council`, and `test_no_pid_comes_back_before_linuxs_smallest_round`.

**What went wrong.** At first an upgraded cluster did not keep its 4,000. Every upgrade restarts the whole cluster, and that took all settings from the leader's file, while the test only read the log.
Five nodes upgraded from 0.5.0's folders got 37,000, so of 900 nodes, 510 would have dropped to 1,000. A restart now keeps a stored 4,000 unless another number is set, and tests/upgrade/test_start.py checks the running cluster.
Keeping it only for a large cluster would not work, since stops one by one shrink the stored map.

**What stays** is `pids-come-back-soon` from the 17th node on, and it is silent up to the 390th. Linux has 4,194,304 pids, so above 128 nodes no division gives each 32,768. These were weighed and not built:

| Option | Obstacle |
|---|---|
| A larger default | A cluster of over 155 nodes with default settings would stop admitting them, and a stored log's 4,000 would no longer match its agents' settings. |
| Large ranges that shrink as nodes join | A live process cannot give its pid back. |
| A warning at each rewind | Every shell loop would get it. |
| A warning for a message older than the process whose pid is its type | Shot numbers and pids overlap, so right programs would get it. A stale pid in a segment cannot be seen at all. |

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
