# A snapshot deleted other files

A model tester found this in 0.6.0. Compressed copies of parts vanished.

- **Cause:** Only a name's prefix was matched.
- **Fix:** A snapshot deletes only files whose whole names are those of parts or drafts.
- **Test:** `test_a_snapshot_leaves_other_files_alone` in `tests/clients/test_snapshot_faults.py`.
