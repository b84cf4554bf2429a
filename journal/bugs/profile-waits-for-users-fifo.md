# A user's FIFO held up root's profile

A model tester found this in 0.6.0.

**How it showed.** `keyspan profile` never ended if PROGRAM.debug was a FIFO.

**Cause.** libdw's standard search opens that file.

**Fix.** Separate files are sought only by build id, in the system's folder.

**Test.** `test_a_fifo_beside_a_program_holds_no_profile_up` in tests/cli/test_profile.py.

**Cost, and what is left.** A debugging file beside its program is no longer used. By reading, libdw still opens a path that a hand-made `.gnu_debugaltlink` names.
