# Jobs that a requeued job submitted could not enter their space

The model tester `t3-clients` found it. After one requeue, every later job of a chain failed each `keyspan run` with status 125.

**Cause.** The space's name was worked out twice. The prolog asked `squeue` for the restart count, and the task prolog read `SLURM_RESTART_COUNT`. Slurm sets that only above 0, so a job inherits its submitter's. It came with the fix that gave each run a space.

**Fix.** The prolog alone names the space, and leaves the name in `/run/keyspan-slurm/JOBID` for the tasks. The epilog removes the file. A job that began before the upgrade has no file, and keeps `slurm:JOBID`.

**Test.** `test_a_job_that_a_requeued_one_submits_has_its_space` in tests/install/test_package.py.

**Cost.** None. Asking `squeue` from each task would have put 900 requests on the controller at each start.
