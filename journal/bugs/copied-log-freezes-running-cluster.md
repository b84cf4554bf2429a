# A running cluster waits when its voters return with copies

**Found by** a model tester. **Open.** It is the cost of [counting a copied log as lost](old-voters-fork-cluster.md).

**How it shows.** Most voters crash together, and come back from a backup. The other nodes keep their objects, but stay frozen until `keyspan recover force-council`. 0.6.0 resumed by itself.
The tester's case `old-logs-abort-substitutes` expects that, so its set-up now fails. With that command added it passes, with all 200 values intact.

## The attempt

We let copies count whenever the candidate hears a member of a running cluster. The tester's case then passed as it is. But this forked the cluster:

1. Four nodes run, and the three listed ones are backed up. The fourth is cut off.
2. Three more join, and the listed ones are stopped. The newcomers go on, and create 40 keys with `IPC_EXCL`.
3. The listed ones come back from the backup, on the fourth's side of the cut. They resume, and `IPC_EXCL` won again on 20 of those keys.

## Why no rule for recovery gives both

In step 3 every member of the old map answers, and the survivor's map agrees with the logs. Had the listed machines just crashed in step 1, those four would have the same disks, the same memory and the same messages.
So a rule that resumes after the crash also resumes in step 3. The same holds for any number of survivors that were cut off together.

Only step 2 could differ: the listed machines could refuse to retire while a silent member knows none of their successors. But then [stopping machines](last-listed-stop-freezes.md) could freeze a cluster with no backup in play, and the stored map would have to say whom each silent member knew. That was not built.
We keep the wait. It loses nothing, and comes only when an operator has just restored most voters.

**Tests.** `test_a_running_cluster_goes_on_after_its_voters_restart_with_copied_logs` is expected to fail. `test_copies_and_a_member_that_missed_the_retirement_resume_no_second_cluster[unlisted]` failed with the attempt.
