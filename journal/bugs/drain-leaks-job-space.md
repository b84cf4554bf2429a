# A job's space outlived a drain, and its rerun found the old objects

The scripts no longer ask `squeue`, and the tests with its stand-in are gone: [this fix could still remove a live run's space](slurm-scripts-misname-runs.md).

Found in 0.4.0 by the model tester `ops`. A drain stops the agent before Slurm runs the epilog, whose removal then failed for
good. A requeued job has the same id, so it started on the dead run's objects.

**Cause.** The epilog tried once, and both runs had one name.

**Fix.** The epilog's detached process tries for 10 minutes. Each run has its own space, `slurm:JOBID.N` after N requeues, and its
prolog removes the last run's. So no late removal can hit a live run.

**Test.** `test_a_requeued_job_never_finds_its_last_runs_objects` in tests/install/test_package.py, under real Slurm, and the last
test of tests/cli/test_epilog.py.

**Cost.** One more call of squeue in the prolog and the epilog. If every node of a job stays down for longer, and the job is not
requeued, its space is left for `keyspan space remove`.
