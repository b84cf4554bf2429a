# Two musl processes of one node were refused their own semaphore

Found by the model tester `b4-clients`. When both opened and unlinked one name, 6 to 10% of the opens gave ELOOP, "in use on another node".

**Cause.** The shim finds a name's claim, and then asks who made it. A claim that was removed in between counted as another node's.

**Fix.** Such a claim counts as none, and the open tries again. A dynamic program's `sem_open` had the same gap, and does too.

**Test.** `test_musl_processes_of_one_node_may_race_for_a_name`. The fix costs nothing.
