# `setpriority` of another node's process changed its relay

**Found by** a model tester, after [that call began to reach other nodes](remote-pid-silent-misses.md). With a signal each millisecond, 9 changes of 300 were lost.

**Cause.** While a process signals one here, a relay has its pid. The shim asked the other node only after ESRCH.

**Fix.** It also asks if the node has no task of its own with that pid.

**Test.** `test_the_priority_of_a_process_that_keeps_signalling_is_not_its_relays` in `clients.absence`.

**Cost.** A look in `/proc` for each such call that names another process or thread. A program with its own seccomp filter is spared it, and can still meet the relay.
