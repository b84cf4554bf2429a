# One node's epilog removed the objects of tasks that still ran

The scripts no longer ask `squeue`, and the tests with its stand-in are gone: [this fix could still remove a live run's space](slurm-scripts-misname-runs.md).

Found in 0.4.0 by the model tester `operator`. After `scancel`, one rank died at once and another used Slurm's grace time to write
a checkpoint. The first node's epilog removed the job's space, with a queued result.

**Cause.** The script took COMPLETING for ended. Slurm runs the epilog on each node as soon as that node's tasks are gone.

**Fix.** For a job that is COMPLETING, squeue lists the nodes that have not finished. If that is only this node, the space goes at
once. Otherwise the epilog leaves a detached process, which asks again at intervals of 1 to 16 s and removes the space when the
job has ended.

**Test.** tests/cli/test_epilog.py, with stand-ins for squeue. tests/install runs the script under real Slurm, but on one node.

**Cost.** A space of several nodes can outlast its job by 16 s, and each waiting node calls squeue a few times.

**Set aside.** Leaving the removal to the last node alone leaks the space: a node stays on the list until its epilog ends, so two
that end together each see the other. Waiting inside the epilog would deadlock for the same reason.
