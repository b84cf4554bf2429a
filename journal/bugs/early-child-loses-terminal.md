# A master's `setpgid(0, 0)` took the terminal from its earlier children

**Found by** a model tester, after [the new group began to take the terminal](leader-loses-terminal.md). Ctrl-C missed the worker.

**Cause.** On Linux the master leads its group already. Here it leaves the group of `keyspan run`, and its children cannot follow.

**Fix.** If it has children in that group, the terminal stays there until the master asks for it, or is stopped for using it.

**Test.** `test_who_keeps_the_terminal_after_a_leader_with_a_child_calls_setpgid` in `clients.groups`.

**Cost.** Such a master's later children miss Ctrl-C, as in 0.6.0.

**What failed.** We first let the call change nothing. A model tester showed that a shell then had no job control, and that a master could not take back a terminal that it had lent.

**What is left.** There are two groups where Linux has one, and only one has the terminal.
