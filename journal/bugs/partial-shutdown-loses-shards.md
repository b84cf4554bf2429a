# The start after a shutdown that missed nodes has lost shards

Found by a model tester. Two of five nodes were cut off, and `keyspan shutdown` ended the three voters. It failed, as it should, and named the two. The cut was healed and the voters were started while those two still ran.
The cluster then served with 2,765 of 3,072 shards lost, where a complete shutdown gives an empty cluster. The programs on the two nodes died of SIGBUS.

**Cause.** [The order](../decisions/stops-and-shutdown.md#shutdown) was not stored, so the next start could not tell it from a crash of three machines, and kept what the survivors held.

**Fix.** An agent that a shutdown ends writes its node id to `shut-down` in its data folder, and the next agent names it when it applies. A recovering council starts empty if most of its voters name members of the newest map, and some shard has no holder left.
The survivors are then told that the cluster has started anew. Node ids are random, so an old note matches no later map and is never removed.

| Rejected without being built | Why |
|---|---|
| Any agent with a note repeats the order | A shutdown that reached one cut-off node would destroy a healthy cluster when that node returned. |
| The council commits the order | It must work with no council, and the log's format is released. |
| With most voters' notes, do not wait for missing nodes | Disks restored from a backup that was made after a shutdown would hide a living cluster. |

If most voters crashed instead of obeying, the start is one after a crash, and keeps what it can.

**Tests.** `test_the_start_after_a_shutdown_that_missed_nodes_has_no_lost_shards` in `cli.late_stops`, and the two after it, which guard against the first rejected way and against old notes.

## Still open: a substitute voter exits with status 75

The three listed machines of five were stopped one by one, which left the council to the other two. Those were shut down. The listed machines were started, waited for the two substitutes, and served once these were started too.
But one substitute's agent exited with status 75 after 4 s:

    out of the cluster: it was recovering a council from old logs, and has found the running one

That exit is deliberate. A voter whose recovered log has forked from the running council's makes way for a new agent, which the unit starts after status 75. This run had no systemd, so the node stayed out. It joined at the cluster's next start.

It showed again in one run of seven. The leader took that voter's seat 25 ms after the recovery. By our reading the voter had not yet got the entry that ends the recovery, and never would, so its log was behind and had not forked.
The voter cannot tell those two apart, and a wrong guess could give two councils, so the exit stays. It is the known issue `substitute-voter-exits`.
