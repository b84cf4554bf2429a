# Tests that failed by chance before 0.7.0

A model ran the newest tests again and again, nine suites at a time on nine cores that other work also used.

## `upgrade.start`

**How it showed.** In 6 cases of 40, node0 was not admitted within 20 s.

**Cause.** The test was wrong. It crashes a new cluster's nodes in turn, and then gives the three voters an old release's log. If the crashes are slow, the council first gives node0's seat to node3, which then keeps a log of the discarded cluster. The restarted nodes hold two clusters' logs, and do not choose between them.

**Fix.** The test removes node3's log. Its limits and assertions are the same. With a wait for that log after the first crash, three of the five cases failed before, and none after.

## `cli.recovery`, and every test that needs shards on all its nodes

**How it showed.** Two cases found no chain on the nodes that they meant to lose, or waited in vain for a shard to wait. In the one whose status was kept, three of six nodes were up and held no shard.

**Cause.** `keyspan up` returns when every node serves and no shard is moving. A node that joins after the first layout gets its shards 1.5 s later, so that can hold too early. Of 33 starts of six nodes on busy cores, 25 ended with an uneven layout, and 1 of 12 with little load. No data is at risk, but many tests assume an even one.

**Fix.** `LocalCluster` waits for the shards to come to rest, as some tests already did by themselves. All of 40 starts on four busy cores were then even.
