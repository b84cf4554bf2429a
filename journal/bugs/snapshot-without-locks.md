# Two snapshots in a folder without locks left none

A model tester found this in 0.6.0. One reported success, and nothing could be restored.

- **Cause:** Both used one name for the draft, and deleted each other's parts.
- **Fix:** Each draft has its own name, and a part goes only when no draft or main file can name it.
- **Test:** `test_two_commands_without_locks_leave_a_whole_snapshot` in `tests/clients/test_snapshot_faults.py`.
- **Cost:** The main file is read before and after each snapshot.
