# A look before a restore changed an ftok key

A model tester found this in 0.6.0. A status tool called `ftok` in `default` after the restart. The restored queue could then not be found.

- **Cause:** A saved memo was only proposed, and lost to the newer one.
- **Fix:** The default space's saved memos wait for the commit, and then replace any of the same name. Its calls for memos wait meanwhile. Root's defaults and caps now also come back in the commit's step, and not after it.
- **Test:** `Snapshots.SavedMemosReplaceLaterOnesOnlyAtTheCommit`, and `test_a_new_cluster_keeps_the_saved_keys_and_avoids_the_old_pids_and_ids`.

The records of shared files and devices serve all spaces, so there a newer one still wins, and they stay after an abort.
