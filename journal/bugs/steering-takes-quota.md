# Shards that followed their caller took a quota's room

A model tester found two cases in plain use, on 8 nodes of 256 MB.

- A master polled 64 queues that held 176 MB. Its node went from 45 MB to about 130, and another space got SIGBUS at 46 to 87 MB of its quota of 150.
- One sender to 64 queues got ENOMEM at 143 MB of its quota of 350. The nodes held 144, 72 and 72 MB, and five held nothing.

**Cause.** Each node keeps an even part of each quota. Steering exchanges a busy shard for an idle one, which keeps the number of shards even, but not their bytes.
Page steering did the same: a writer's node gathered all 24 MB of a segment, where its part was 6, with no regard to the room kept for quotas.

**Fix.** While any space has a quota, a node takes up no invitation (`ShardHost::consider`). Repairs, drains and balancing go on as before.

| Not built | Why |
|---|---|
| Count the kept room in `spare_room` | A queue moves while it is small, and grows afterwards. Drains use that figure too. |
| Keep only the shards that hold a quota's objects | All spaces share the shards, and the others' data could still take the kept room. |
| Move only shards without a quota's objects, into room that no quota keeps | A space that gets its quota later would find its queues gathered, even in a cluster that had quotas all along. |
| Move shards off a node as it fills | Placement knows nothing of sizes. |

**Tests,** in `tests/clients/test_space_limits.py`:

| Test | Without the fix |
|---|---|
| `test_a_caller_of_many_queues_takes_no_other_spaces_quota` | SIGBUS |
| `test_a_caller_of_many_queues_can_fill_its_quota[first]` | 168 sends of 192 |
| `test_a_writer_gathers_no_pages_in_the_room_of_a_quota` | 24 MB on one node, against 6 |

**Cost.** One quota, however small, costs every space the gains of [moving heads](../decisions/moving-heads.md), [heads at writers](../decisions/heads-at-writers.md) and [leaving slow machines](../decisions/leaving-slow-machines.md).
A master's call takes three hops in place of two, and a saved page can cross the network twice. This was not timed. A cluster with no quota is unchanged.

**Tried and withdrawn:** moves while all quotas together fit in the room that a node keeps for a repair. Such a quota can be spent even if all of it gathers on one node, but it can also be raised.
A model tester polled 64 queues under a quota of 12 MB, and all their heads moved to that node. The quota was then raised to 190 MB, and only 114 sends of 192 succeeded. That is now the `[raised]` case of the second test.

**Tried and dropped:** [exchanges between two chains of the same nodes](../decisions/heads-beside-quotas.patch). They move no byte to another node, so they are safe beside any quota. But placement uses few distinct chains, and seldom both orders of a pair:
none of 16 on 8 nodes had its reverse, and 4 of 8 did on 4 nodes. Reversing a chain without an exchange would need placement to bear uneven heads. Moves to other nodes need it to know sizes, and to move shards back when a quota comes or grows.

**Left open,** under `queue-outgrows-its-nodes`: shards that moved, or began to, before the first quota stay where they are. The `[late]` case of the second test shows it, as an expected failure.
