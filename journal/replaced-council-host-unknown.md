# Listed machines that were replaced at new addresses no longer counted as listed

**Found by** the model tester `t4-ops`. `council` listed three names. Two of the machines were drained and replaced, with the same names and other addresses. One crash of the third then froze every program.

**Cause.** An agent keeps the address that a name had when it started, and every quorum needs a voter at such an address. The new machines are ordinary nodes to all older agents.

**Still open, and not tried.** Looking the names up again would let a name service change who makes a quorum, at a different moment on each node. One wrong answer could then freeze a sound cluster, and the rule that
[keeps two councils apart](council-recovery.md) was reasoned only for one list. A safe change would go through the council's log, whose format is released. That was too much to land unproved.

Nothing is lost. Restarting the other agents, one at a time, gives them the new addresses.

**Test.** `test_listed_names_that_have_new_addresses_keep_the_council_going` in tests/cli/test_listed_machines.py is expected to fail.
