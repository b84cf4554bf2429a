# A freeze killed a node with 12,000 idle processes

A model tester found this in 0.6.0.

**How it showed.** The network was down for 3 s, and the fence killed all programs.

**Cause.** Before it disarmed the fence, the warden read /proc for every process, to find any that had left the node's cgroups. It has a tenth of a lease.

**Fix.** One BPF iterator lists those. If it fails, the fence stays armed.

**Test.** `test_a_freeze_reads_nothing_of_each_process_while_the_fence_is_set` in tests/guards/test_crowds.py.

**Cost, and what is left.** The iterator visits all of the machine's threads.
