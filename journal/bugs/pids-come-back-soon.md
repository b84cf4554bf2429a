# A dead process's pid came back at the very next fork

The model tester `t3-clients` found it. With 2,100 live tasks on a node, each fork took the pid that the last had freed, so a client got a dead client's reply. On an idle node a pid came back after 2,000 forks, where Linux goes round at least 32,768.

**Cause.** Init rewound the cursor whenever it was past the middle of the range. Once the lower half was full it always was.

**Fix.** The turning point is now the middle of the *free* pids, found from both ends at each rewind, and it leaves at least 128 above it. That also replaces the special case for a full upper half. A pid comes back only after half of the node's free pids have been used.

**Test.** `test_pids_go_round_beside_a_lower_half_that_is_full` in tests/clients/test_full_node.py. Before, the shortest return was 1.

**Cost.** A rewind looks at the whole range, not half. So that a full node's cursor is watched no less, init looks again at once after one.

## More of a large range goes round

Init kept up to 25,000 pids in reserve, so that it could sleep for 100 ms. It now sleeps for at most 16 ms, which takes 4,000. So a range of 27,000, which allows 155 nodes, goes round in 23,000 forks where it took 13,500.
A range of 37,000 allows 113 nodes, and passes Linux's 32,768. Init wakes more often on such a node, but still half as often as with the default. The test is `test_most_of_a_large_range_goes_round`.

**What stays** is `pids-come-back-soon`: 2,000 forks with the default range. Linux has 4,194,304 pids, so above 128 nodes no division gives each 32,768. These were weighed and not built:

| Option | Obstacle |
|---|---|
| A larger default | A cluster of over 155 nodes with default settings would stop admitting them, and a stored log's 4,000 would no longer match its agents' settings. |
| Large ranges that shrink as nodes join | A live process cannot give its pid back. |
| Large ranges for the first nodes only | The rest would get fewer than the 4,000 tasks that the manual promises. |
| A warning at each rewind | Every shell loop would get it. |
| A warning for a message older than the process whose pid is its type | Shot numbers and pids overlap, so right programs would get it. A stale pid in a segment cannot be seen at all. |
