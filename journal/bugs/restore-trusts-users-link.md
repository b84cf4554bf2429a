# Root restored a user's forgery through a link

A model tester found this in 0.6.0. The link led to a file in /proc that looks like root's.

- **Cause:** Only the opened file's owner and mode counted.
- **Fix:** Root's restore follows a link to a snapshot's file only with `--trust`. The folder's ancestors are not checked.
- **Test:** `test_root_follows_a_link_only_when_it_trusts` in `tests/clients/test_snapshot_faults.py`.
