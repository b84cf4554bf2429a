# A second look at the checks that changed after 0.6.0

A model that wrote none of these changes compared each with 0.6.0, or with its first version. [The first look](checks-made-strict-again.md) has their history. The verdicts come from reading, unless a run is named.

| Check | Verdict |
|---|---|
| `test_a_node_that_can_dial_but_not_be_dialled_is_the_one_to_go` | **Too loose, and restored.** It is newer than 0.6.0. It asked only that the sender survive, so it would pass if nobody was expelled, or a bystander too. It again demands that the leader is expelled, and no other. |
| `sim.catches.late-call` | As strict. It still needs the same complaint from the same 200 seeds, and the number of failures only says when to stop looking. Of those seeds 41 fail, 17 of them with that complaint. |
| `cli.recovery` | As strict. The wait comes before the test chooses which chains to lose. Its faults and assertions are the same. |
| `full-queue-recovers` | **Looser in load, and as strict in margin.** It offers 7,900 messages a second in place of 12,000, which [the claims put out of reach](full-queue-eased.md#since-the-claims). So it still checks recovery, but a full queue has lost a third of its speed. Its ten seeds pass. |
| `expect_enough_copies` | Looser in one state, and rightly. With three copies wanted and under three members that are not draining, a chain may have two, if it has all that stay. 0.6.0's guarantees already gave two copies on two nodes. The third now goes as its node's stop begins. |
| `given_up`, `count_turn` | Stricter. Both excuses are deleted, and nothing has taken their place. |

The other changes in tests/faults and tests/history ease no limit. They add cases, or excuse fewer lost messages. The sweeper's new role excuses its 96 pages from the start of its loop, as the guarantees do.

## The guarantees

No promise about data or answers was narrowed in docs/guarantees.md, and several were widened. These admit more than 0.6.0 did:

- A node that has not heard of a suspicion after half a lease can freeze.
- `vfork` is a release, so it waits for saves.
- Behind a firewall that passes only UDP, a large message can hold up small calls for half a second.
- A cut-off holder's write to NFS can land late. That is named as a known issue.

All promises also except the known issues, as before, and that list has grown.

## A gap in the simulator

With `--plant late-call`, seed 71 fails with "node0 was removed". Two nodes of three restart while the third is cut off, and it is cut off again. The council takes that for a reboot and forgets the silent node, as it did in 0.6.0.
The simulator allows no such removal in a random run. So a change that deals the seeds anew could fail `sim.seeds` in this way. It was left as it is.
