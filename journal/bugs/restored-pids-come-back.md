# Dead processes' pids came straight back after a restore

A model tester found this in 0.6.0. New clients had the dead ones' pids, and took their replies.

- **Cause:** A restarted cluster began again at pid 1000.
- **Fix:** A restarted council goes on with the rotation of ranges, by choosing its first incarnation. That does not help a new cluster, or one that uses over half of all pids. So a restore also collects the pids that its objects name, message types included. A node that has yet to reach one, in the lower half of its range, goes on beyond it. No stored format changes.
- **Test:** `Council.ARebootedClusterGoesOnWithOtherPids`, and `test_a_new_cluster_keeps_the_saved_keys_and_avoids_the_old_pids_and_ids`.
- **Cost:** Such a node's first round of pids is shorter, by about half at most.

## What is left
Where new ranges overlap the old, a pid can still come back soon if only a segment's data names it, or if its node joins or is suspected while the restore ends. `test_a_pid_that_only_a_segment_names_does_not_come_back` is expected to fail. The cure is to save each node's cursor, and have the council keep them for nodes that join later.
