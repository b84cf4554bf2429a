# Under salloc, a job's master and its workers were in different spaces

The model tester `t3-clients` found it. A script run by `salloc` started its master with `keyspan run` and its workers with `srun`. Both won `IPC_CREAT | IPC_EXCL` on one key, with no message.

**Cause.** Only the task prolog named the job's space, and Slurm does not run it for `salloc`'s own command.

**Fix.** `keyspan run` refuses, and gives the line that names the space, if it has a job's id, is no task, was given no space, and `slurm:JOBID` exists. Where that does not exist the site has no hooks, and nothing changes. The space must exist before the first `srun`, so the manual's lines for `slurm.conf` now have `PrologFlags=Alloc`. Without that line, a master that starts before the first `srun` is still in the default space.

**What failed.** The first fix entered the job's space by itself. The model tester `b4-clients` showed that this split a job whose workers start by `ssh`, since `salloc`'s shell has no `KEYSPAN_SPACE` to send (`salloc-ssh-splits`). Only the script can set it for all three ways of starting. A plug-in for Slurm could too, but must be built for each of its versions.

The second took every refusal for a site without hooks. The model tester `b5-clients` showed that a node's expulsion then put the master in the default space (`salloc-check-fooled-by-rejoin`). Now only a missing space means that.

**Tests.** `test_only_a_missing_space_lets_sallocs_command_into_the_default` in tests/clients/test_schedulers.py, and `test_sallocs_command_is_told_how_to_join_its_tasks` and `test_salloc_needs_no_space_where_jobs_get_none` in tests/install/test_package.py.

**Cost.** One more request for each such `keyspan run`, and one more line in such a script.

## An salloc inside another job

Such a command inherits the outer job's space, and looked like a task that names another job's space on purpose (`nested-salloc-splits`). The task prolog and `--space` now note the job in which they chose the space, in `KEYSPAN_SLURM_JOB`.
Another job's space that was not chosen in this one gets the same refusal. The tests are `test_another_jobs_space_is_refused_only_if_an_salloc_inherited_it` in tests/cli/test_slurm_scripts.py, and one under real Slurm.

Refusing every other job's space but for `--space` would have broken tasks that set the variable, as the manual allows. Keeping the inner job's tasks in the outer space needs no refusal, but would silently join two inner jobs that are apart today.

## A master that `keyspan run` does not check

A script that is already inside Keyspan starts its master with no `keyspan run`. And without `PrologFlags=Alloc`, the job's space does not exist yet. Both are now [refused when the job really splits](../decisions/one-key-in-a-slurm-job.md).
