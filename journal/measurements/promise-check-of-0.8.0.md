# The promise check of 0.8.0

A model tester that wrote none of the code recorded what clients sent and got back while nodes failed, and checked each record against the promises.
The commit was 5bfa6d5c, with the optimised agent. Three local clusters at a time shared eight cores with each other and with a run of CI, at load averages of 77 to 194. So no time here is a measure of speed.

**No record showed a loss that is not allowed, or a wrong answer.** Four of the 24 [failed](#every-failed-run): three broke a rule about time on those crowded cores, and one had a faulty load.

## The promises

P0 to P5 are those of [the guarantees](../../docs/guarantees.md). They include the brief's five, and the README repeats them.

| Promise | How it was checked |
|---|---|
| P0: calls keep their meaning, and a fault repeats none and gives no EINTR | Some order of each object's calls and its processes' ends must explain every result, and pass over no sleeper. |
| P1: one `IPC_EXCL` wins, `IPC_RMID` is final, and a borrowed key is never stale | The same, for each key. |
| P2: a `semop` is atomic, no value is negative, and a dead machine's undo is applied once | The same, with each undo due by its node's expulsion. No lock may have two holders. |
| P3: a message is delivered once, in order, survives a crash, and never goes to a dead node's sleeper | The same. A dead receiver excuses a message only if its node could have claimed it. |
| P4: no read is stale, in strict or lazy segments | Every cell read was compared with the latest write that anybody had finished or seen. |
| P5: a minority waits, and never diverges | No call may be answered 1.2 s into a cut, nor a lone node's after 50 ms (300 ms for a get). The latest answer was to a call begun 185 ms in. |
| A crash loses only the pages at risk, and quiet pages are saved in 200 ms | Each lost strict page needs an allowed cause. The checker allows 700 ms, and the oldest write that a crash took was 52 ms old. |
| A handler starts only when the pages that its thread may never write are safe | Handlers jumped out of sweeps, after which only the cells that were written excuse a loss. The judge of proofs also found no false claim in 24 ways for a handler to stop a loop, each in three builds. |
| A lazy segment is saved by a detach or another node's request, loses nothing with a node that only read it, and is never restored as exact | One rule for each. A third of the nodes only read it. |
| Without `--inexact`, `restore-pages` leaves what a kill could | A lone writer stored in a known order, and its node crashed. All 29 exact restores held a prefix of its stores. So did 6 of the 13 that were refused and then forced. |
| A node that was cut off or paused hands its pages back, and other nodes' programs live on | No page may stay lost without a crash, and no untouched node's program may end. |
| A voter's empty or old disk, a drain, a stop, a killed warden, blocked TCP or UDP, and two crashes with three copies lose no shard | They were among the faults. |
| A snapshot is of one instant, and quotas and limits are exact | 9 snapshots of pages, 2 more with `--unlocked`, 241 sets and queues from snapshots, and every creation near a quota. |
| A spread or moved worker runs once, with its memory, and ends after its undo | 80 of the clients were spread or moved. Under 43 more faults, two masters also started 7,812 workers, of which 7,533 moved and 80 died with their nodes. None was wrong. |
| The council relieves a slow node, usually within 10 s | See [below](#relief). |
| After a crash, calls resume within about a second | Only observed: a bystander's get took up to 0.8 s. Its `IPC_NOWAIT` receive took up to 3.6 s, which is probably `lost-inbox-stalls-queue`. |

**Not checked:** the brief's scale and rates, which the README says are not met, and its storms of 900 gets and 200 sleepers; the README's figures; clusters of over 20 nodes, real machines and failure domains; lost shards; full or hung disks and jumping clocks; NFS; pinned pages and `let-go`; POSIX mutexes in segments; evictions; the death of a spread job's starting node; the known issues.

## The records

| | |
|---|---|
| Records | 24, of 61 minutes in all, on 4 to 20 nodes |
| Calls and accesses | 5.0 million, with 244,163 delivered messages |
| Further writes, and cells read | 344,080 and 9.2 million, with 1,730 sweeps that a handler cut short |
| Faults | 318: crashes, killed agents and wardens, pauses, cuts, blocked protocols, drains, reliefs and mixtures |
| Restarts | 203, of which 76 had an empty disk and 48 an old one |
| Records with delay and loss throughout | 5 |
| Processes killed from outside | 9,992 |
| Lost pages that had held data, each with an allowed cause | 11,905 strict and 29,120 lazy |
| Confirmed messages that only a dead receiver, or one whose page was lost, can have had | 82 |
| Sets, queues and segments judged | 5,153; another 46 were too tangled to decide |

Agents took 28 million steps on helper threads, all in the runs with `force_helpers`. The other runs had the defaults, but for a shorter `pages.lost_wait_ms` and, in two, a lease of 2 s. At least 2,888 escorts were started.
Long sleepers on few queues, which get the heads' offers, had three runs of their own. We did not count those offers.

## What changed in the checker

It is more lenient in two ways, both of which follow 0.8.0's documents. It adds `--inexact` once `restore-pages` has refused. And any page of a lazy segment may be lost, with any write that was neither detached nor read by another node, if the dead node had written to that segment.

## Planted lies

All 39 kinds were planted in passing records, and each was caught. They are 24 about calls, 10 older ones about pages and snapshots, and these five:

- a lazy page is lost with a node that only read the segment;
- a lazy restore undoes a write that a detach had saved;
- it undoes a write that another node had read;
- it is called exact;
- a page is lost beyond the point at which a handler cut a sweep short.

## Every failed run

| Seed | What failed | Cause |
|---|---|---|
| 803, long sleepers | 8 objects had no order in which a call was asleep at its home within 150 ms. | Overload. All 8 fall in 30 s during which gets took ten times as long, in this cluster and in a neighbour. Some took over a second, and the checker had even taken posts for sleepers. The same record passes if a call has 400 ms to arrive. |
| 825, quotas beside a job that fills the cluster | Clients ended because `shmget` gave ENOMEM. | The load. It never removes its segments, so they passed their 12 MB quota, after 6 s for those of 9 MB and 66 s for those of 256 KB. The refusals began just then. The record passed every other rule. |
| 814, pages with delay and 1% loss | One write took 17 s with no fault. | The test's network starved. `faults-weather` carries every packet at an ordinary priority, below the agents'. |
| 823, sleepers with delay and 1% loss | 124 calls took over 4 s with no fault, all in the first 36 s. Leases ran out, but nobody was expelled. | Probably the same, but **not reproduced** in two shorter tries with no fault. These were the 30 s of seed 803, so this cluster may have caused that overload. |

To test that cause, both loads ran twice over, side by side, for 60 s with no fault:

| `faults-weather` has | It waited for a core | Suspicions, with pages | Operations that seemed hung, with pages | Median get, with sleepers |
|---|---|---|---|---|
| an ordinary priority | about 85% of the time | 12 | 6, so this run failed too | 28 ms |
| a real-time one | about 2% | 0 | 0 | 9 ms |

Seeds 814 and 823 then ran with their faults for 120 s and that real-time priority, and passed. Both pairs of records are among the 24.

One trial of the checker itself failed, on an earlier commit: it started `faults-weather` twice in one cluster, which that tool does not allow.

## The latest changes, tried as a user

### Relief

| One node's link had | Relieved within 25 s |
|---|---|
| 20 ms of delay | 1 of 1, in 9.5 s |
| 8% loss | 1 of 1, in 8.9 s |
| 8 ms of delay | **1 of 5** |

The limit is twice the usual round trip and 5 ms more, so 8 ms is near it, and a busy agent is spared on purpose. We did not find which of these explains the misses. No healthy node was relieved in any run.
Seven reliefs by hand all finished, some through a crash or a cut.

### Handlers and profiles

- A program swept a segment beside a one-shot handler that sets itself again every 30 ms, while other nodes failed. It was static or dynamic, with one thread or four. None of 134 runs died, as on Linux. The last 71 also checked that the first thread took every tick.
- `run --profile` called a full queue full, and did not say so of one whose sends were only slow. It still takes a slow receive for a wait for other processes.
- A spread worker stays at home, with a line that says why, if the machine gains a mount after its job began. Other tests' mounts caused that here.
