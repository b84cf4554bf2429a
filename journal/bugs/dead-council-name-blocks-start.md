# No agent could start once a dead council machine's name was gone

Found in 0.4.0 by the model tester `ops`. The cluster ran on, but every reboot or upgrade took one more node out for good.

**Cause.** The agent needed every name in `council` to resolve.

**Fix.** A name with no address keeps its place in the list, at an address that is nowhere. That is safe: founding a cluster needs
every listed address, and a quorum needs a voter at one of them, so knowing fewer only makes both harder. If no council answers
within 20 s, the agent fails with the name as before, which covers a misspelling and a name service that is late.

**Test.** `test_an_agent_joins_though_a_dead_council_machine_has_lost_its_name` in tests/cli/test_leaving.py.

**Cost.** A misspelt name is a warning at once, but an error only after 20 s. Until its next start, such an agent takes the
returned machine for an ordinary node.

**Set aside.** Keeping the last addresses on disk would not help a new machine.
