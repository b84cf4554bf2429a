# A static child whose parent was killed as it forked lost its segments

Found by the model tester `clients2`, in about 5% of kills: the child's `shmdt` gave EINVAL. A killed parent never reports its child, and the tracer gave such an orphan the
state of whichever thread had ended last. That was often another program, so the child got a second shim, which knew of no segment.

The tracer now looks among living and lately ended threads for one from the same exec, which it knows by the auxiliary vector. It prefers one whose shim the child has,
and then one that was forking.

`test_a_child_whose_parent_is_killed_as_it_forks_keeps_its_segment` in `clients.long_jobs` shows it. It costs a read in `/proc` for each traced program.
