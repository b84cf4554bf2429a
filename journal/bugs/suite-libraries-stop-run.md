# `keyspan run` did not start beside a suite's old libstdc++

**Found by** the model tester `t4-clients`. With conda-forge's libstdc++ 6.0.28 in `LD_LIBRARY_PATH`, every rank ended with the loader's "version `GLIBCXX_3.4.29' not found". Old suites and compiler modules set that variable before `srun` or `mpirun`.

**Cause.** `keyspan` runs in its caller's environment, and took its own libraries from that path too. Only `keyspan-enter` was shielded.

**Fix.** `keyspan`, its helpers and `keyspand` name the system's folder in `DT_RPATH`, which the loader searches first, for their libraries' libraries too. The program's environment is unchanged.

**Tests.** `test_a_program_starts_beside_its_suites_old_libraries` and `test_so_do_the_other_commands` in tests/cli/test_machine.py.

**Cost.** `LD_LIBRARY_PATH` can no longer replace one of Keyspan's own libraries.
