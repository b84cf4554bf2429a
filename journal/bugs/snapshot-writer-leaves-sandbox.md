# A node wrote where the asker could not

A model tester found this in 0.6.0. A file under a read-only mount was filled, and the agent's log grew by 4 MB.

- **Cause:** The request chose the file's name, and the writer had the agent's log.
- **Fix:** The agent chooses each part's name at random, so the asker must be able to make that file. The writer's errors are dropped.
- **Test:** `test_a_node_fills_only_a_private_file_that_the_asker_has_just_made` in `tests/clients/test_snapshot_faults.py`.
- **Cost:** The log no longer says why a writer failed.
