# A full run folder showed limits of 0

A model tester reported this in 0.6.0. A job in a named key space read its limits in `/proc` as 0.

- **Cause:** The agent only logged that it could not write the space's files, and let the program in.
- **Fix:** `keyspan run` fails with that error.
- **Test:** `test_a_program_that_could_not_read_its_limits_does_not_start`.
- **Cost:** While the folder is full, a node starts no job in a named space that is new to it.
