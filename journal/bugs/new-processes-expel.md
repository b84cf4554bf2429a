# Thousands of new processes got a node expelled

A model tester found this in 0.6.0.

**How it showed.** 4,000 processes that made no call were forked beside 3,000 attached ones.

**Cause.** The search for futex sleepers compared each new process with every address space, in one turn.

**Fix.** A process's memory is looked up once in an index of the spaces, in slices.

**Test.** `test_new_processes_are_not_compared_with_every_attached_one` in tests/guards/test_crowds.py.

**Cost, and what is left.** A search waits until the new processes have been looked up.
