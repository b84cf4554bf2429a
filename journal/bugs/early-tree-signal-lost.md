# A signal for each process of a task that has only just started can be lost

**Found by** the model tester `b5-clients`: 15 of 2,440 jobs that were cancelled in their first 30 ms ran on. **Open.** No fix was built or tried.

**Cause.** The witness is born before the program. A sender that lists the processes in between signals only the witness and `keyspan run`, which takes the witness's copy for proof that the program has one.

**Test.** `test_a_signal_for_the_processes_that_are_older_than_the_program_reaches_it` in `tests/clients/test_launchers.py` is expected to fail. It does not race: it signals those two once the program runs. A fix that only changed the order of the births would need another test.
