# The Slurm scripts removed a running job's objects, and put tasks in the wrong space

A model tester found four faults in 0.5.0, with Slurm 22.05 on two nodes.

| Fault | Cause |
|---|---|
| An epilog that had waited for its agent removed the space of the job's rerun. | Slurm raises the restart count before a requeue's epilog. We had assumed that it did so after. |
| A heterogeneous job's second part lost its objects in its grace time. | The leader's epilog asked `squeue` only about the leader. |
| With Slurm under `/opt`, a rerun entered the dead run's space. | The prolog took a failure of `squeue` for no restarts. |
| After a requeue, a second part's tasks found no space. | Tasks have the leader's id, and prologs have the part's. |

The first two were the [second and third time](epilog-removes-running-job.md) that a script's reading of Slurm's state lost data. So the cluster now decides.

**Fix.** The directory of spaces knows who uses each one, and `keyspan space release` removes a space only once nobody does.

- Entering is already a replicated command, so it counts as a use in the same step, and no program can slip in before a removal. The agent takes its entries back when its last cgroup in the space is empty, which covers daemons.
  Entries are counted, because that message can cross the answer to the node's next entry.
- Each prolog *holds* the space, and its epilog ends that hold. That keeps the space between the steps of a job that has given a node back, when no program runs.
- An expulsion ends a node's entries and holds, so a dead machine leaks nothing.

No script calls `squeue`, which Slurm's manual advises against. The prolog names the space from `SLURM_HET_JOB_ID` and `SLURM_JOB_RESTART_COUNT`, which we saw in a log of each script's variables. The other two use only the prolog's note.

**Options**, of which only the last was built here:

| Option | Verdict |
|---|---|
| Correct each script | The tester's trial did so for three faults. The next shape of job would lose data again. |
| Ask every node before a removal | A program can enter after its node has answered, and a silent node has no answer. |
| Count programs, and keep `squeue` for the job's end | It is safe, but every space leaks where `squeue` is not found. |
| Count programs and holds | Chosen. It costs one more command each time that a node's last program leaves a space. |

**Two notes from reading Slurm.** With `PrologFlags=RunInJob`, the epilog's detached retries probably die with the job. They are now needed only while the node's agent is down, and the next job's epilog there finishes their work.
That flag was not run. Stopping `slurmd` ends no job, so at a shutdown it is the agent that kills the programs. The unit's comment said otherwise.

**Tests.** tests/cli/test_slurm_scripts.py runs the scripts on a real cluster. It replaces tests whose stand-in for `squeue` shared our wrong beliefs. `Spaces.AReleasedOneStaysUntilEveryEntryIsTakenBack` has the crossing.

**What stays.** A job that has given a node back loses its space if all its other nodes are expelled, which also kills their programs. Its next `keyspan run` says so.
If all of a job's machines reboot and it is not requeued, its space is left for `keyspan space remove`.
