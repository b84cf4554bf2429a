# A niced exit held its node's others

Found by the model tester `guards`. Short programs at nice 19 on a busy core made another user's exits wait for seconds.

**Cause.** Every exit takes the lock of the [accounting file](../decisions/held-exits.md), and keeps it until its thread next gets a core. So does one that is only handed the lock.

**What failed.** Raising the thread to nice -20 as its record arrives, since that misses a thread that has yet to run.

**Fix.** Every 50 ms a BPF program reads how many threads are at that lock. If any waits, all of them get real-time priority, until the first look after they have passed. They run none of their program's code by then.

**Test.** `test_an_exit_that_others_wait_behind_outranks_every_ordinary_program` replaces an expected failure that measured times. In that one the slowest exit took 4.5 s before the fix, and 0.4 to 1.3 s after it.
The machine was at a load of 80, where it took 1.3 to 2.2 s with the niced programs on another node. It was not measured on idle cores.

**Cost.** Such an exit can still hold the others for 50 ms. While exits wait in line, each look walks the machine's threads.
