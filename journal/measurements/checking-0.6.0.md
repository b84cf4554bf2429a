# Checking the promises of 0.6.0, and a soak

A model tester that had written none of the product listed the promises, recorded clients on local nodes under faults, and judged the record. It extended [the last check](checking-loans-and-crowds.md) with old disks, snapshots and spread jobs.

In 12.1 million calls and accesses under 466 faults, no message or undo was lost or repeated, no read was stale, and no page was lost against the rules. Two `GETALL` calls found a crashed machine's process alive [just after its suspicion](#the-runs).
The work found four bugs.

| Bug | State |
|---|---|
| [Agents grew with each removed key space, and with each ended process](../bugs/agents-grow-with-churn.md) | Both fixed, by the tester |
| [A `sem_unlink` that races a creation can return 0 for ENOENT](../bugs/unlink-beats-creation.md) | Open |
| [An expelled node keeps a few small files](../bugs/limits-folders-stay.md) | Open |

## The promises
They come from the project's requirements, the [guarantees](../../docs/guarantees.md), and the pages on [snapshots](../../docs/snapshots.md) and [spreading](../../docs/spreading.md).

| Promise | Check |
|---|---|
| P0: a call keeps its one-machine meaning, and a fault only delays it | There is no unexpected error, EINTR without a signal, early time-out, lost futex wake, or wait of 4 s outside a fault. |
| P1: one exclusive creator wins, removal is final, and key spaces are apart | Each key is linearizable, and no id has two keys. |
| P2: a `semop` is atomic, no value is negative, and undo is applied once | Each set is linearizable, with each process's end as an operation. So is each segment's count of attachments. |
| P3: a message arrives once and in order, and survives a crash | Each queue is linearizable, and its messages' texts are compared. |
| P4: no read is stale, in a strict or a lazy segment | Counters never go back, and no two writers get one value. A slab that is rewritten in a loop shows a version that was current during the read. |
| P5: a minority waits | It answers no call that began over 3.2 s after the cut. |
| A release saves pages | Released pages are read back whole. A lazy one may give SIGBUS, but only if its writer's machine died. |
| Only a dead node loses pages, and an expelled one hands them back | SIGBUS needs a death, and lasts only after a crash. |
| One crash loses no shard, nor do two with three copies. An old or empty disk does no harm. | No shard is lost, no bystander's program is killed, and the cluster becomes whole after each fault. |
| An answer from lent keys is never stale | Keys and semaphores' names are linearizable in a storm of opens, removals and changes of mode. |
| An end is seen only once it is settled | A process's open call, undo and detach precede the first sight of its end by `wait`, a pidfd, `kill` or `/proc`. It never runs afterwards. |
| A snapshot is one instant, with undo applied | Six writers cycle through a lock, a strict slab, a `semop`, a lazy slab and a queue. The restored space has each at one step that it reached during the command, and has every write that another had seen. With `--unlocked`, no living writer is inside its lock. |
| A failed snapshot keeps the earlier one, and a restore is all or nothing | A restore follows every snapshot, failed or not. About one command in twelve is killed. |
| A spread worker is its parent's child | It runs once, with the pid that its parent got. `wait` gives its true status, or SIGKILL if its node failed, and comes after its undo, detach, pipe writes and pages. It does not outlive its starting node. |

As before, calls may find a crashed machine's processes alive until 150 ms after the council has logged its suspicion, or for 250 ms if that is longer.

## The runs
Each run had five to nine nodes on about four busy cores, and new seeds. A quarter of the clients were static.
The 25 kinds of fault were crashes, killed agents and wardens, pauses, whole, partial and one-way cuts, blackouts, drains, stops, new nodes, and mixtures of those. A whole check is six runs of 300 s, one with three copies, and takes 12 minutes on 12 cores.

| | a4e3eb8 to da72e31 | ad961e2 | 0765f37 |
|---|---|---|---|
| Runs | 5, of 100 to 300 s | a whole check | a whole check |
| Recorded calls and accesses | 2,172,382 | 4,840,433 | 5,060,535 |
| `semop` calls | 634,331 | 1,387,920 | 1,405,246 |
| Messages delivered | 78,412 | 178,861 | 171,207 |
| Gets that loans answered | 108,489 | 492,439 | 692,359 |
| Released pages read back: strict; lazy | 97,362; 104,074 | 150,410; 159,821 | 156,240; 168,457 |
| Restored spaces judged | 255 | 464 | 503 |
| Spread workers; those that died with their node | 3,018; 50 | 6,221; 93 | 6,653; 104 |
| Faults | 90 | 186 | 190 |
| Restarts with an old disk; an empty one | 33; 17 | 41; 50 | 49; 55 |
| Clients killed from outside; stopped | 2,756; 720 | 5,449; 1,376 | 5,528; 1,343 |
| Sets judged; too tangled to judge | 395; 0 | 897; 4 | 837; 3 |
| Alarms | 0 | 3 | 3 |

On ad961e2, the calls on three semaphores' names fitted no order, which is the `sem_unlink` bug. Those records pass once an unlink may succeed on a missing name while a creation is open. The last column was judged with that allowance.

The three alarms on 0765f37 all fell between a crashed leader's suspicion and its expulsion. The checker ends a machine's processes at the suspicion, where the guarantee ends them at the expulsion.

| Alarm | Verdict |
|---|---|
| A dead machine's `IPC_RMID` took effect 2 s after the crash, and 1.4 s before the expulsion. | The guarantees allow it, since a removal may wait 3 s for lent keys. The record passes with an allowance of 2 s. |
| Two `GETALL` calls showed values without a dead machine's undo, 0.2 and 0.4 s after the council had logged its suspicion. | The guarantees say that such calls wait while the machine is suspected, which can hold only once the set's home has heard. Other stalled calls show that the new map took up to 0.5 and 1.2 s to take effect on every node. No log shows when these two homes heard, so that cause is likely but unproven. Both records pass with an allowance of 1 s. [An earlier check](checking-three-hops.md#the-checker-had-to-change) saw the same. |

In the two whole checks, 15 pages gave SIGBUS although no dead node had written them. None had ever held data, so the guarantees allow it. Snapshots and restores failed only in a fault, for lost pages, or for want of a snapshot.

## Can the checks fail?
They caught each of 36 lies that we planted in a record, such as two winners, a stale loan, half a `semop` in a snapshot, and a worker's missing line. We also built four agents with a bug each, and ran each for 35 s.

| Bug in the agent | Result |
|---|---|
| A dead machine's undo is applied twice | 11 sets fit no order |
| A lost page is served from its saved copy | 4 stale counters, 14 writers with stale reads and 10 wrong snapshots |
| A change does not recall lent keys | 88 keys fit no order |
| A snapshot leaves out the undo | 9 wrong snapshots |

## The soak
Five nodes ran for 15 minutes on ad961e2, in six spells with a rest after each. The agents of nodes 0 to 2 lasted throughout. Node 2 was cut off or paused 39 times, and nodes 3 and 4 crashed or drained 39 times.
The load was 9,913 clients with a million recorded calls and accesses, 169 key spaces with strict or lazy segments, 184 snapshots, 203 restores and 2,781 spread workers. Two lasting processes made and removed each kind of object 4,435 times.
We sampled every 5 s. Memory is private resident memory, in MB.

| At each rest | 1 | 2 | 3 | 4 | 5 | 6 | Peak |
|---|---|---|---|---|---|---|---|
| Agent 0's memory before the fixes, on ed8b354 | 26.4 | 33.1 | 38.5 | 39.6 | 45.2 | 51.9 | 59.2 |
| Agent 0's memory | 21.5 | 23.0 | 27.0 | 27.3 | 29.1 | 29.3 | 35.1 |
| Agent 1's memory | 22.5 | 24.8 | 26.2 | 26.8 | 29.9 | 29.7 | 35.9 |
| Agent 2's memory | 22.1 | 19.7 | 23.7 | 25.3 | 25.0 | 25.3 | 32.1 |
| Agent 0's descriptors, which its warden shares | 130 | 131 | 131 | 132 | 134 | 133 | 271 |
| Agent 2's descriptors | 118 | 116 | 118 | 121 | 121 | 120 | 267 |
| Agent 0's threads | 23 | 23 | 24 | 24 | 24 | 24 | 24 |
| Warden 0's memory | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 |
| Warden 2's memory; each expulsion makes a new one | 4.4 | 5.3 | 5.7 | 6.2 | 6.4 | 6.3 | 6.4 |
| Mounts that an agent sees | 26 | 26 | 26 | 26 | 26 | 26 | 26 |
| Node 0's cgroups | 1 | 1 | 1 | 1 | 1 | 1 | 6 |

Descriptors, threads, mounts and cgroups are level. Each warden had one thread, and no mount or cgroup outlived the cluster. The council's log stayed under 1.2 MB, and the mirror of `/proc` stopped at its 512 folders.

Memory was flat over the last spell, but 15 minutes do not prove a plateau. In a soak with a heap profile, live memory still grew by about 0.2 MB a minute.
Most of that was what `WorkingSets` learns about lazy segments, which is capped at two generations of about 30 MB at worst. The soak came nowhere near that cap.

## What was not checked
- Separate machines, more than nine nodes, lossy or slow networks, and the customer's full load. Nor were speeds, or the times that recovery takes.
- Lost shards, full or hung disks, clock jumps, firewalls, failure domains, memory budgets and a quota's refusals. Half the snapshots' spaces had a quota that they never reached.
- The 200 ms within which a quiet page is saved, the 250 ms within which a node that is cut off may use its loans, and the rules for silent processes and pinned pages.
- `shutdown --save`, a restore with the old ids, and a crash of the snapshot's disk.
- Spread workers' files, input, stops and group signals, and Slurm. No bug was planted in the product's spreading.
- Memory that the kernel holds for an agent.
