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

## What is left
This is `stored-pid-comes-back`. A node that has already run programs skips half of its range at most, so it ignores a last pid in the upper half, and an old process's low pid comes back, as the same test shows after 25,000 forks. Skipping further would wind the cursor round to pids that the new cluster has just used, and any user can restore a snapshot.
A node that is silent at the snapshot is missing from it, and a lost directory forgets the pids.
