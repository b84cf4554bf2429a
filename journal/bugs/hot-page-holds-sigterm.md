# SIGTERM did not end a process at a hot page whose shard was cut off

The model tester `t3-core` found it. With three of seven nodes cut off, 2 to 12 of 40 processes on the majority outlived SIGTERM until the heal.

**Cause.** The agent holds the thread in a ptrace stop until the shard answers, and only SIGKILL ends such a stop. [The fix for SIGKILL](unkillable.md) left the other fatal signals.

**Fix.** Each sweep reads the pending signals of threads that have been held for over 100 ms. One that will die as soon as it runs is treated as killed. Such a process has one thread, so nothing can give it a handler meanwhile.

**Test.** `test_a_kill_needs_no_answer_from_the_shard` in `memory.pinned`, now also with SIGTERM.

**Cost.** One read of `/proc` every 100 ms for each thread that a fault holds up. A signal with a handler, or one that stops, still waits for the shard, since the instruction may or may not have run.
