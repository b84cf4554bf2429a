# A loop of `mprotect` kept another thread from its pages

This is open. A model tester found it, and 0.6.0 has it too.

**How it shows.** One thread changes the protection of 256 MB of private memory for 8 s. Another's turn at a segment takes as long, where Linux takes 0.02 s. It needs idle cores, and no data is wrong.

**Cause, by reading.** A request that finds the address space locked goes late, and the one that then waits for the lock [changes nothing](../decisions/programs-that-keep-their-lock.md). The loop has the lock again before the real request.

**Untried.** After a few refusals, the real request could wait for the lock.

**Test.** The heavy expected failure in tests/known/test_late_answers.py. It passed both of its runs, so it does not yet show what the tester's C program does.
