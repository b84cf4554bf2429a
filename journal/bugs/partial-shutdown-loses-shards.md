# The start after a shutdown that missed nodes has lost shards

Found by a model tester. Two of five nodes were cut off, and `keyspan shutdown` ended the three voters. It failed, as it should, and named the two. The cut was healed and the voters were started while those two still ran.
The cluster then served with 2,765 of 3,072 shards lost, where a complete shutdown gives an empty cluster. The programs on the two nodes died of SIGBUS.

**Cause.** [The order is not stored](../decisions/stops-and-shutdown.md#shutdown), so the next start cannot tell it from a crash of three machines, and keeps what the survivors hold.

**Open.** No fix was tried. One would be for the voters to store the order and repeat it to older members. It would have to work without a council, as the order does.
Until then, run `keyspan shutdown` on the named nodes before starting any agent, or on the whole cluster afterwards. The tester tried both, and each gave a cluster that worked.

**Test.** `test_the_start_after_a_shutdown_that_missed_nodes_has_no_lost_shards` in `cli.late_stops`.

## Seen once: a substitute voter exits with status 75

The three listed machines of five were stopped one by one, which left the council to the other two. Those were shut down. The listed machines were started, waited for the two substitutes, and served once these were started too.
But one substitute's agent exited with status 75 after 4 s:

    out of the cluster: it was recovering a council from old logs, and has found the running one

That exit is deliberate. A voter whose recovered log has forked from the running council's makes way for a new agent, which the unit starts after status 75. This run had no systemd, so the node stayed out. It joined at the cluster's next start.
Why its log forked in an orderly restart was not traced, and no test covers this order of stops.
