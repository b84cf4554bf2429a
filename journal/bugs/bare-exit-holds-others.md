# After `mlockall`, a held exit held its node's others

Known since [exits were first held](../decisions/held-exits.md).

**Cause.** After `mlockall(MCL_FUTURE)`, the kernel read an exit word's page as it was mapped. The exit then waited at the gate.

**Fix.** The page is mapped with no access, unlocked, and only then made readable.

**Test.** `test_a_held_exit_holds_no_other_if_mlockall_came_before_the_first_call`.

**Cost.** Two system calls at each thread's first call.

**Left.** A later `mlockall` still reads the page, and [some processes](../decisions/held-exits.md#what-is-left) have no word.
