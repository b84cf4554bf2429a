# Dead processes' pids came straight back after a restore

A model tester found this in 0.6.0. New clients had the dead ones' pids, and took their replies.

- **Cause:** A restarted cluster began again at pid 1000.
- **Fix:** A restarted council goes on with the rotation of ranges, by choosing its first incarnation. That does not help a new cluster, or one that uses over half of all pids. So a restore also collects the pids that its objects name, message types included. A node that has yet to reach one, in the lower half of its range, goes on beyond it. No stored format changes.
- **Test:** `Council.ARebootedClusterGoesOnWithOtherPids`, and `test_a_new_cluster_keeps_the_saved_keys_and_avoids_the_old_pids_and_ids`.
- **Cost:** Such a node's first round of pids is shorter, by about half at most.

## The second fix
A pid still came back if only a segment's data named it, or if its node joined later or was suspected as the restore ended.

A snapshot now has each node's last pid. The commit hands all these pids to the directory of spaces, whose bulletin every node follows, newcomers too. That replaces the restore's broadcast. The directory keeps only the highest pid of each 500, so a user cannot make it grow without bound.
`test_pids_that_only_a_segment_names_do_not_come_back_even_on_a_node_that_joins_later` shows it. It costs a snapshot one round of all nodes for each space, after the job has gone on.

## The third fix
A node that had run programs ignored a last pid in the upper half of its range, however near its own cursor was. It now skips up to half a range from where it is, once (`test_a_node_that_is_far_into_its_pids_still_skips_the_saved_ones`).

A suspected node was not asked for its last pid. The snapshot now waits until it answers or is expelled, for 10 s at most (`test_a_snapshot_has_the_last_pid_of_a_node_that_was_silent`). The job has gone on by then, unless the cluster is shutting down.

## What is left
This is `stored-pid-comes-back`.

A node that has run programs has two histories in one range, and one cursor. Say that the saved one is *d* ahead of its own. If it stays, the saved pids come back after *d* forks. If it skips, its own come back after the range less *d*.
So no choice gives both more than half a range. A node skips only once, and not after it has gone round, since any user can restore a snapshot, and could wind the cursor to pids that have just been used.

A node that has crashed or left took its cursor with it. To know that, the cluster would have to replicate each fork. A lost directory forgets the pids too.

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
