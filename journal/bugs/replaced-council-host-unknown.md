# Listed machines that were replaced at new addresses no longer counted as listed

**Found by** the model tester `t4-ops`. `council` listed three names. Two of the machines were drained and replaced, with the same names and other addresses. One crash of the third then froze every program.

**Cause.** An agent kept the address that a name had when it started, and every quorum needs a voter at such an address. The new machines are ordinary nodes to all older agents.

**Fix.** Agents look the names up again: every 2 s on a voter or a node without a leader, and every 30 s elsewhere, which is 100 lookups a second at 1,000 nodes with three names. A name that has no address keeps its last one.

**Why it was first left.** The listed addresses were all that [kept two councils apart](../decisions/council-recovery.md), and a name service could change them. Three smaller changes were dropped on paper.

| Change | Why not |
|---|---|
| Take the name's new address | A listed machine gets its right to vouch only from an earlier one, as it is seated. A substitute that already has a seat would get it from the name service. A leader with one wrong answer could then go on behind a cut while the real listed machines, reinstalled, found a second council. |
| Keep both addresses | The same hole, and a recovery would wait for a machine that is gone. |
| Believe an applicant that says it is listed | The same hole, opened by one machine's settings. |

That hole needed empty machines to found a council by themselves, which they [no longer do](../decisions/founding-and-retiring.md). A wrong answer now changes only which voters a quorum must include beside its majority.
At worst it includes none, as after their retirement.

`keyspan doctor` still names the agents whose addresses differ from its own machine's, since name services can disagree.

**Tests**, in tests/cli/test_listed_machines.py: `test_listed_names_that_have_new_addresses_keep_the_council_going`, which ends with the crash, and `test_doctor_names_the_agents_that_have_another_address_for_a_listed_name`.
