# Snapshots of a key space

## The problem
Every release so far changed the protocol, so each upgrade stopped the whole cluster and ended a model that may have taken hours to build. `dump` covered only a segment's bytes, and had no inverse.

## Finding one instant
Only the last option was built.

| Option | Verdict |
|---|---|
| freeze the space's cgroups on every node | The freezer wakes sleeping threads. The warden hides that for a whole node with ptrace, which took many [bugs](freeze-and-fence.md) to get right. It would all be needed again for one space. |
| markers, as Chandy and Lamport do | There would be no pause. But programs also talk through pipes and sockets, which carry no marker, so the cut could be of no instant. |
| **hold the space at its shards** | Chosen. A held call or write is only a slow one, which every program must bear already. The holds are replicated, so they survive a failover. |

A survey finds the page shards that the space's segments reach. Five rounds follow, of which the last four are the pause:

1. The page shards recall the write rights that are out, without holding new ones. So most unsaved data is saved before the pause.
2. They recall again and grant no more. Each copies its extents when its rights are back.
3. The object shards hold programs' calls. A node's own calls, such as an undo, go on.
4. They copy their objects, and let the calls go.
5. The page shards drop the copies of segments that are not in the snapshot, and let the writers go.

Pages come first because a save can wait for a dying process's last call. Page shards copy early because after round 4 an `IPC_RMID` can free pages before round 5 arrives. Object shards copy late because a call that was already inside may still finish.
A shard ends a hold when it suspects the node that asked, and says so in its last answer. That node then starts again.

A first idea for `--unlocked` was to try until no lock is held. But holding the pages stops a job inside its locks, so that would nearly always fail. Instead the homes first hold every `SEM_UNDO` call of processes that have no adjustment, until none has.
Holders must be free to take more locks, or nested locks would never be given back.

The first version let each round's holders make any call until the next round. The history test passed at first, and then hung in all of four runs on crowded cores. A holder gave its lock back and joined the line again within the round, so the line never drained.
Now a home lets a call pass only if its process holds a lock there at that moment, or was already waiting there when another home reported it as a holder.

## Long queues
The first version copied a queue's messages in round 4. With 4 million in one queue, the pause was 457 ms. The guess was that the intermediate records cost that, but encoding straight from the queue gave 460 ms.
With 20 million, that second version stalled the agents until they were suspected, and the snapshot failed. Now a queue only notes its last message, and sets aside those that are received before they are read. The pause with 20 million is 74 ms.

## Files
The command reads and writes them with its user's rights, so the agent follows no user's path, and a hung disk cannot stall it. For pages, each node's agent starts a process as that user, which fills a file that the command has made.
If that file is not there, the folder is not shared, and the command fetches those pages itself. A rename of the main file commits the snapshot.

The records have types of their own, apart from the shards' state, which changes with every release. `tests/upgrade` keeps one snapshot of each format.

A signature with the cluster key would stop forgery, but a new key would then void every snapshot. So the agent judges each record by what its user could have made with calls.

## Keeping ids
An id names its shard, and a key's shard depended on the whole id of its space, which is never reused. A restored key would have looked in the wrong shard. Now only 8 bits of the space's id count, and a restore skips ahead to an id with the same.

Ids also come from one pool, and a new cluster gave out the same ones as the last. So any job that started before the restore would have taken them. Each shard now shifts the ids of named spaces by a number from its clock, one of about 61,000.
By calculation, a restore of 2,000 objects beside as many others then meets a clash a few times in a hundred. `--renumber` is for those, and for a copy beside its original.

The fuzzer stopped within a minute at an invariant of the slots. Its one-shard table let a restored id spell a spare slot, which 1,024 shards rule out. But reading that code showed a real case. The first ids of `default` equal their slots, and
`ipcs` asks by slot. If another object had such a slot, restoring the id would have hidden it. That object now moves to a spare slot.

## All or nothing
Staging in a hidden space would do for a named one, but `default` has a fixed id. So the directory marks the real space as being restored, with the mechanism that [publishes settings](space-limits.md). Shards then hold its calls, and note what they adopt.
One step of the directory commits all the spaces of a snapshot, and the end of the connection or an expulsion aborts them.

## Figures
`bench/snapshot` fills 4 GB on four local nodes, here on three cores of a very busy machine. The plain copy is `cp` and `sync` of the same files on the same disk.

| Run | Pause | Snapshot | Plain copy | Restore |
|---|---|---|---|---|
| 1 | 114 ms | 8.4 s | 17.2 s | 8.5 s |
| 2 | 77 ms | 2.4 s | 6.3 s | 6.8 s |
| 3 | 91 ms | 5.9 s | 14.3 s | 9.0 s |
| 4 | 82 ms | 3.1 s | 15.4 s | 8.3 s |
| 5 | 62 ms | 4.7 s | 12.4 s | 9.0 s |

Runs 3 to 5 are of b75c22c9, at a load near 100. The agents run at a higher priority than `cp`, so a busy machine probably flatters the snapshot.

Beside the imaging job, with 8 workers and a snapshot 0.3 s after the last, the image stayed the kernel's. The job took 12.5 s against 11.2 s alone with strict saves, and 9.1 s against 7.2 s with lazy ones.
Its 15 plain pauses were 36 to 82 ms, and its 13 with `--unlocked` were 40 to 303 ms.
A second run, after the fix to `--unlocked`, shared its cores with another cluster. The images were right again, the 36 pauses were 80 to 253 ms, and the job took 26.0 s against 15.0 s, and 22.0 s against 19.6 s.

## Checks
`tests/clients/test_snapshot_history.py` takes snapshots of a running job through crashes and stalls, restores each, and compares it with the job's history. The simulator has a scenario of the same kind.
With the page shards' hold taken out, that scenario failed 11 of 20 seeds. With the object shards' hold taken out it failed none, because its workers soon stop at a page. Only unit tests check that hold, so the scenario still needs a worker that makes only calls.

## What is left
- A restore reads through one node. Nodes could read their parts as they write them.
- The pause includes saving what the job wrote since round 1, so it grows with a lazy job's rate of writing.
- A page's lost state is not saved, so one lost page fails the snapshot.
- The records of shared files and devices stay after an abort.
- A killed command leaves its parts in the folder until the next snapshot there begins.
- [A later check](../bugs/snapshots-at-a-busy-site.md) left more open.
