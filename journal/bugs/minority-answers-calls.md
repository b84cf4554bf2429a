# A minority answered calls for a whole lease

**Found by** a model tester. Two of five nodes were cut off together, and passed messages for 2.3 s on queues of which they had both copies.

**Cause.** A chain asks nobody else, so only the freeze stopped it.

**Fix.** A node that makes calls hails the voters once it has had no lease or answer for 150 ms. An idle node, or one of more than 64, does so when a renewal is overdue. If most stay silent for 250 ms (longer in a crowd), its router keeps back all commands
for object shards. To the protocol that is a node that is cut off alone.

| Option | Verdict |
|---|---|
| Pause when a renewal is late. | Every election and every busy leader would stall the whole cluster. |
| Keep back answers in place of commands. | A claimed message would wait on a node that is about to be killed. |
| Ask a majority in each call. | The only exact way, but it puts the council on every call's path, which is the single referee that the design exists to avoid. Not built. |

**Test.** `test_a_call_waits_on_a_minority_that_has_both_copies`.

**Cost.** About four small datagrams a second to each voter from each calling node, in clusters of up to 64. Calls also pause while most voters stall for over 250 ms.

**What is left.** Until its hails have gone unanswered, nothing tells a node of the cut.

**No longer a known issue.** What is left is not fixed, and is now in [the guarantees](../../docs/guarantees.md#locks-and-calls). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
