# A quota's room was not where, or when, a job needed it

A model found both cases by spending one quota again and again, with each kind of object, on four agents of 300 MB.

## Queues crowd on a few nodes
Under a quota of 195 MB, one program filled private queues of 1 MB. It got ENOMEM at the 157th in one run, and rightly at the 192nd in the next. In the first, one node had reached its hard limit of 179 MB.
Each node keeps an even part of a quota, which suits extents. But a queue is all in one shard, and private objects favour their creator's node.

A space with a quota was exempt from every limit but the hard one, which stops everyone. So it could take the room of other quotas on that node. That is fixed: a space that has a tenth more than its part of a node stops with the spaces that have no quota.
It can still use the room that the node keeps for a repair.

In a space with a quota, private queues and sets now take the shards in turn, and favour no node (`test_the_private_queues_of_a_space_with_a_quota_favour_no_node`). That costs their maker a hop. Steering could gather them again: see [steering-takes-quota.md](steering-takes-quota.md).

What is left is `queue-outgrows-its-nodes`: a few long queues. A fix is possible, by the last option below, and was not attempted. Short of that, one machine must hold a whole queue, so the choice is only which call is refused. None of these was built:

| Option | Why not |
|---|---|
| Keep the whole quota on every node. | No quota could exceed one machine's memory. |
| Move shards off a full node. | It would cure many queues, but not one long one. Placement knows nothing of sizes. |
| Reserve a queue's capacity on its chain at `msgget` and `IPC_SET`. | It moves the ENOMEM to calls that Linux grants too, and refuses jobs that work today: with a large `msgmnb`, most queues never fill. |
| Keep messages' texts in the page shards. | It is exact, but costs such messages another round trip. |

## A removed space's memory came late
`space remove` and then `space create --memory 1500M` failed in four runs of four, if the first space had held 1,500 MB. It worked 0.1 s later. A restore failed in the same way, and Slurm's next job would have.
A removal returns when the objects are gone, and their pages are freed afterwards.

| Option | Verdict |
|---|---|
| The removal waits for the pages. | Not built. A shard that lacks a copy confirms nothing, so the command that makes room could hang for want of it. |
| The asker tries again while the room grows. | Not built. It guesses from timing, and a repeated restore could pass its own abort. |
| Leave removed spaces out of the sum. | Not built. Their attached segments stay, so the room would be promised twice. |
| **A node delays its answer if those spaces' memory would make the difference.** | Chosen. Every other answer is as quick as before. |

The directory names the living spaces when it asks. A node waits 10 s at most, and other changes of settings wait behind it.
