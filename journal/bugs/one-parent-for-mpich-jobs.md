# The ranks of every MPICH job had one parent

**Found by** reading, as [the rest of an earlier fix](one-parent-for-all-jobs.md).

**Cause.** MPICH sets no variable that names a start.

**Fix.** Each of its daemons has the address of its `mpiexec` as an argument, and the id now comes from that. We saw those arguments with MPICH 4.0.2.

**Test.** `test_the_daemons_of_each_mpiexec_are_one_parent` in `clients.launchers`, with an imitated daemon.

**Cost.** None.

## Other launchers

`one-parent-for-unnamed-starts` was the rest. The id now comes from the variable by which Intel MPI, old Open MPI, PALS or Flux names a start, or PBS or LSF a job. Those names are from our knowledge of them: we had none to run.
A batch system's job counts only if that system started the rank itself, since another launcher may pass its variables to some ranks and not to others.

A launcher that sets a rank and none of these keeps the one constant parent. Nothing tells its starts apart, as for [any unknown launcher](one-parent-for-all-jobs.md). To give each of its daemons its own id would part the ranks of every such job, where today only two jobs at once in one key space meet.

The test is `test_two_starts_of_other_launchers_are_two_parents`.
