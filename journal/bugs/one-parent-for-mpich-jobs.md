# The ranks of every MPICH job had one parent

**Found by** reading, as [the rest of an earlier fix](one-parent-for-all-jobs.md).

**Cause.** MPICH sets no variable that names a start.

**Fix.** Each of its daemons has the address of its `mpiexec` as an argument, and the id now comes from that. We saw those arguments with MPICH 4.0.2.

**Test.** `test_the_daemons_of_each_mpiexec_are_one_parent` in `clients.launchers`, with an imitated daemon.

**Cost.** None.

**What is left** is `one-parent-for-unnamed-starts`. We had no Intel MPI, PBS, LSF, Flux or PALS to look at.
