# A spread worker that signalled its crashed master never ended

A model tester found this in fe4de809. No release had it.

**How it showed.** The worker stayed in state D and kept its `SEM_UNDO` lock. From then on, `kill` hung on every node for the pids of expelled nodes.

**Cause.** ESRCH for an expelled node's pid waits until that node's spread workers have ended. The killed worker's end waited for its own `kill`.

**Fix.** Once a signal is known to have missed, its call no longer holds a dying sender.

**Test.** `test_a_worker_that_is_signalling_its_crashed_master_ends` in tests/spread/test_suite.py.

**Cost.** None.
