# Listed machines that were replaced at new addresses no longer counted as listed

**Found by** the model tester `t4-ops`. `council` listed three names. Two of the machines were drained and replaced, with the same names and other addresses. One crash of the third then froze every program.

**Cause.** An agent keeps the address that a name had when it started, and every quorum needs a voter at such an address. The new machines are ordinary nodes to all older agents.

**Still open, and not tried.** Looking the names up again would let a name service change who makes a quorum, at a different moment on each node. One wrong answer could then freeze a sound cluster, and the rule that
[keeps two councils apart](../decisions/council-recovery.md) was reasoned only for one list. A safe change would go through the council's log, whose format is released. That was too much to land unproved.

Three smaller changes were dropped on paper.

| Change | Why not |
|---|---|
| Take the name's new address | A listed machine gets its right to vouch only from an earlier one, as it is seated. A substitute that already has a seat would get it from the name service. A leader with one wrong answer could then go on behind a cut while the real listed machines, reinstalled, found a second council. |
| Keep both addresses | The same hole, and a recovery would wait for a machine that is gone. |
| Believe an applicant that says it is listed | The same hole, opened by one machine's settings. |

**What was done.** `keyspan doctor` on any member asks every agent for the addresses that it uses, and names those that differ from what the names mean now.
Nothing is lost. Restarting those agents, one at a time, gives them the new addresses: in the tester's case the crash then froze nothing, and all 200 objects were intact. The stop of the one listed machine that the old agents still knew waited 30 s.

**Tests**, in tests/cli/test_listed_machines.py. `test_listed_names_that_have_new_addresses_keep_the_council_going` is expected to fail. `test_doctor_names_the_agents_that_keep_an_old_address_of_a_listed_name` passes.
