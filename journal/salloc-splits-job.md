# Under salloc, a job's master and its workers were in different spaces

The model tester `t3-clients` found it. A script run by `salloc` started its master with `keyspan run` and its workers with `srun`. Both won `IPC_CREAT | IPC_EXCL` on one key, with no message.

**Cause.** Only the task prolog named the job's space, and Slurm does not run it for `salloc`'s own command.

**Fix.** `keyspan run` tries `slurm:JOBID` itself when it has a job's id but is no task and was given no space. If that is refused, the site has no hooks, and it enters the default space as before. The space must exist before the first `srun`, so the manual's lines for `slurm.conf` now have `PrologFlags=Alloc`. Without that line, a master that starts before the first `srun` is still in the default space.

**Test.** `test_a_jobs_script_shares_the_space_of_its_tasks[salloc-prolog]` in tests/install/test_package.py, and the same without hooks.

**Cost.** One more request for each such `keyspan run`.

**Not taken.** Leaving an `salloc` job's tasks in the default space too would have needed no flag, but two such jobs would then share their keys.
