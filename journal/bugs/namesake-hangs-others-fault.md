# A thread in another pid namespace could hang its namesake's fault

**Found by** a model tester.

**How it showed.** A child in its own pid namespace had the pid of another user's worker, and faulted in its own segment. The worker's fault was never answered.

**Cause.** A fault names its thread as the thread's own namespace does. The pager took that number at its word, and dropped the other thread's proof without waking it.

**Fix.** A number that the node does not have in the faulting address space is replaced, where faults come in, by one that no real thread has.

**Test.** `test_a_namesake_in_another_pid_namespace_holds_up_no_fault` in `memory.rivals`.

**Cost.** One `tgkill` for a thread's first fault, and a look at the namesake for each fault in a nested namespace.
