# A snapshot filled another user's file

A model tester found this in 0.6.0. A member of the folder's group read private pages.

- **Cause:** A file was opened again by name, whoever owned it.
- **Fix:** The command keeps its first descriptors, and other nodes check a part's owner and mode.
- **Test:** `test_a_node_fills_only_a_private_file_that_the_asker_has_just_made` in `tests/clients/test_snapshot_faults.py`.
