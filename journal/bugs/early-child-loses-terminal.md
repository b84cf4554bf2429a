# A master's `setpgid(0, 0)` took the terminal from its earlier children

**Found by** a model tester, after [the new group began to take the terminal](leader-loses-terminal.md). Ctrl-C missed the worker.

**Cause.** On Linux the master leads its group already. Here it left the group of `keyspan run`, and its children could not follow.

**Fix.** If it has a terminal and children in that group, the call changes nothing. `setpgid`, `tcsetpgrp` and the waits now take its pid as that group's name, as `kill` did.

**Test.** `test_an_earlier_child_keeps_the_terminal_when_its_parent_leads_their_group` in `clients.groups`.

**Cost.** Such a master's `getpgrp` stays the outside number, and other nodes cannot signal the group by its pid, as if it had not made the call.

**What is left.** Later children, in a pipeline or of a static program. To ignore the call there too would leave an interactive shell no way to take its terminal back.
