# A rename that wrongly failed destroyed both snapshots

A model tester found this in 0.6.0. NFS can give such an error, which the tester imitated.

- **Cause:** The command deleted the parts that the new main file named.
- **Fix:** After an error, the parts that the main file names stay.
- **Test:** `test_a_rename_that_wrongly_fails_leaves_a_whole_snapshot` in `tests/clients/test_snapshot_faults.py`.
