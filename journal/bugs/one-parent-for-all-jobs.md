# Every job's first program had the same parent

`getppid` gave 4194304 for any parent outside the node. So two jobs that made a key or a message type from it met each other, where on Linux they do not. It was a known issue of 0.5.0.

We had [argued](differences-that-stay.md) that nothing on a node says which launchers stand for one parent. That was wrong for the two commonest: Slurm names each step, and PMIx each start.

**Fix.** `keyspan run` makes the id from the first of these that its parent has *set*:

| The parent set | The id comes from |
|---|---|
| `PMIX_NAMESPACE`, as Open MPI does | that name |
| `SLURM_STEP_ID` | the job and step |
| only a rank, such as `PMI_RANK` | nothing: it is 4194304, as before |
| none of these | the parent's pid and its machine's boot id |

A variable counts as set if the parent's own environment lacks that value. Otherwise a wrapper script for each rank would count as one parent, which on Linux it is not. PMIx comes first because `mpirun` under Slurm starts only its remote daemons as a step.

The ids run from 2²² to 2²³, so that they still have seven digits and fit a program's buffers. Two unrelated launchers therefore coincide once in four million. The wider range of [groups](differences-that-stay.md#group-numbers-coincide) has ten digits.

**Tests.** In tests/clients/test_launchers.py. By hand, the ranks of one `srun` on two Slurm nodes agreed, as did those of one `mpirun`, and two starts differed.

**Cost.** Programs that separate ssh sessions start now have different parents, as on one machine. A job that relied on the old constant parts, so the changelog says so.

**What stayed** was [one-parent-for-mpich-jobs](one-parent-for-mpich-jobs.md). We know of no variable by which MPICH's launcher and its like name a start. Their daemons' pids would part one job's ranks, which is worse than joining two jobs that key spaces can part.

**An unknown launcher** is `ranks-parents-differ`. Its daemons are unrelated processes on two machines, each starting a child with variables that we do not know. So are two ssh sessions, whose children must have two parents.
No rule can tell them apart without knowing the launcher. The same holds for `one-parent-for-unnamed-starts`: a rank's number shows that there is a launcher, but not which start it belongs to.
