# A program in a process group of its own gets a scheduler's signal twice

**Found by** the model tester `b5-clients`: under Slurm, `keyspan run -- setsid --wait job` got 20 signals for 10 and wrote 0 checkpoints of 3. `setpgid(0, 0)` has the same effect. **Open.** No fix was built or tried.

**Cause.** `keyspan run` believes its witness only while the program is in their group. Otherwise it cannot tell a signal for each process from one for the group, which the program lacks.

**Test.** `test_a_signal_for_each_process_arrives_once_if_the_program_has_its_own_group` in `tests/clients/test_launchers.py` is expected to fail, as a case of [runner-first-signal-comes-twice](runner-first-signal-comes-twice.md).
