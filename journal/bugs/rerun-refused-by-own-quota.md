# A requeued Slurm job was refused by its dead run's quota

A model tester found this in 0.6.0. The dead run's space kept the user's whole cap for good.

- **Cause:** The prolog made the new space first, and skipped the release if that failed.
- **Fix:** It releases first.
- **Test:** `test_a_rerun_gets_the_memory_that_its_dead_run_had_of_the_cap`.
