# 150 machines again

Every run finished with right answers, and the history checker found nothing. Creating and opening now meets its target. The load is nearly held, and the programs are still far above their floors.

Each figure is one run of 295db22, with default settings but for metrics off. The commands and the kind of machine are those of [the run before](150-machines-at-0.4.0.md), on 71f3cc5.
These machines were somewhat better, so not all of a gain is the code's: the worst lost 32% of its processor time under the load, against 49%.

| Raw network, all machines at once | Median machine | Range |
|---|---|---|
| TCP round trip to eight peers, back to back, p50 (*r*) | 1.81 ms | 1.23 to 4.15 |
| its p99 | 5.0 ms | 2.6 to 14 |
| one datagram to each peer in turn beside the load, p50 | 2.19 ms | 1.82 to 5.94 |
| its p99 | 9.1 ms | 7.3 to 44 |
| one stream of 64 MB | 73 MB/s | 33 to 245; two machines timed out and are left out |

## Against the targets

| | Target | Before | Now | |
|---|---|---|---|---|
| imaging job | the same image | the same | the same | met |
| its time without the first load | 1.15x the floor of its master's calls | 39.8 s | 42.7 s: 2.2x | **missed** |
| stencil | 1.5x the floor | 8.5 s | 6.3 s: 23x | **missed** |
| farm | 1.5x the floor | 20.0 s | 12.9 s: 19x | **missed** |
| pipeline | 1.5x the floor | unfinished | 6.5 s: 8.5x | **missed** |
| create and open 2,300 objects | 30 s | 17.4 and 35.7 s | 11.3 and 15.7 s | met |
| `ipcs`, with five objects | | 11 s | 0.06 to 0.07 s | |
| 1x for 3 minutes | held in three runs | 10% and 14% dropped, in shorter runs | 0.6% and 0.7%, in two | **missed** |
| its `semop`, from the call | p50 1.7 *r*, p99 5 *r* | 2.1 and 7.2 | 1.9 to 2.1, and 7 to 10 | **missed** |
| 3x, with 2,700 processes | held | | 1.2x reached | **missed** |
| four hot pages beside 1x | held; nobody starves | | 1.9% dropped; the least got 0.59 of a fair share | **missed**; met |
| faults | no violation | none | none | met, at 0.79x |
| calls resume | 0.5 s; 1 s for the leader | 0.32 s; 0.50 s | 0.29 and 0.36 s; 0.46 s | met |
| other calls' p99 | twice the usual | up to 6x for pages | 1.3x at most for locks and sends; 2.6x for reading a set, and 5.3x for pages | **missed** for those |

Not run: a third run of the load, a search for the highest multiple that is held, and the imaging job on 10 machines.

## Programs

| Seconds | Set-up | Steady | Twin | Kernel: median, slowest | Floor |
|---|---|---|---|---|---|
| stencil, 33 steps | 2.1 | 6.33 | 2.11 | 0.05, 0.11 | 0.28 |
| farm, 3,596 shots | 0.6 | 12.88 | 7.47 | 0.15, 0.22 | 0.68 |
| pipeline, 3,600 gathers | 12.5 | 6.48 | 2.31 | 0.21, 0.32 | 0.76 |

**Part of each gain is the benchmark's own.** The closing meeting is timed, and rank 0 used to receive 899 messages in it one by one. It now goes through a tree, which by arithmetic saves about 2 s, or all of
the stencil's gain. The same holds for creating and opening. Set-up also gained from [letting a crowd attach together](1000-machines-at-0.4.0.md#one-machine-in-each-round-trip).
The twins are 3 to 11 times above the floor, which does not count a master's serial calls.

A create took 2.3 *r* at p50, and an open 1.6 *r*. A cache of keys was considered again and not built: a shard has two of these keys, so it would
halve the round trips at best, and every removal would wait for the nodes that hold a lease. Asking head and tail at once would save one hop of three, and less for the slow machine that ends the run.

`ipcs` had paid a round trip for each slot up to the highest. The agent now asks all shards which slots are taken, and then makes the walk's remaining calls at once, so the answers come from the same code.
On 8 local nodes with 1 ms added to each packet, five objects went from 11 s to 0.055, and 2,305 from 19 to 22 s to 0.15 to 0.17. A program that walks the slots itself is as slow as before.

The imaging job loaded its model in 21.9 s, against 28.1. Its passes took 18.7 and 7.3 s, against 11.0 and 11.2, and the update 16.0. **The first pass is slower**, and I do not know why.

## The load

The workload is unchanged. Each process is offered 156 calls a second, which is 28% of what *r* allows, and 92% of what the slowest machine's round trip beside the load allows.

| | `semop`/s | Messages/s | Never begun | Machines that dropped any | `semop` p50, p99 from the call, ms | `msgsnd` p99 | `semop` from its scheduled moment |
|---|---|---|---|---|---|---|---|
| 1x, 180 s | 59,302 | 39,498 | 0.64% | 12 | 3.8, 18.6 | 15 | 4.5 ms, 14 s |
| 1x, 180 s | 59,277 | 39,512 | 0.65% | 36 | 3.5, 12.8 | 78 | 6.7 ms, 7.9 s |
| 1x beside hot pages, 50 s | 57,630 | 38,414 | 1.9% | 17 | 3.7, 14.4 | 233 | 1.9 s, 14 s |
| 1x, 2,700 processes, 90 s | 53,953 | 36,011 | 7.8% | 150 | 3.7, 15.1 | 822 | 0.19 s, 8.5 s |
| 3x, 2,700 processes, 10 s | 73,011 | 48,586 | 53% | 150 | 3.7, 16.1 | 692 | 2.7 s, 7.0 s |

Figures for each machine now tell two causes apart.

- **Slow machines.** In the first run the hottest queue kept up, since [four cores no longer use funnels at this rate](funnels.md#on-four-cores-they-were-the-bottleneck). The 12 machines that dropped calls lost 6% to 32% of their time to
  their hosts, where the median lost 2%, and two of them dropped two thirds of the total. No machine's median call took over 1.8 of its own round trips. At that price a process cannot keep its schedule once the round trip passes 3.6 ms.
- **The hottest queue.** I expected 2,700 processes to hold 1x easily, since each has three times the slack. They did worse: that run's hottest queue had other machines, and 510 senders were asleep on it when I looked.
  Every machine then falls behind alike. It moved about 5,800 messages a second there, and 7,800 in the run at 3x. So 1x is still near one queue's ceiling, and 3x is far above it.

The median agent used 22% of a core at 1x, and the hottest head's 41%. The hot pages carried 10,000 accesses a second from 150 nodes, at 13 ms each and 85 at most.

## Faults

The recorder ran for 85 s, and averaged 47,314 `semop` and 31,301 messages a second. At intervals of about 14 s, a machine lost power holding a lock for which 223 processes waited; then one that had both
a busy queue's receiver and its head; then the leader. Then 20 were cut off for 10 s. The checker found no violation in 664,577 records, allowing 6 ms for clocks after their measured offsets. No page gave SIGBUS.

| | No fault | The holder | The queue's head | The leader | 20 cut off |
|---|---|---|---|---|---|
| the last stalled release or send ends, s | | 0.29 | 0.36 | 0.46 | 2.0; the longest took 0.76 |
| the last stalled lock is taken, s | | 3.27 | 3.19 | 3.59 | 4.24 |
| p99 of those that did not stall, ms: lock | 43 | 41 | 35 | 37 | 35 |
| release | 21 | 23 | 25 | 19 | 26 |
| send | 21 | 20 | 19 | 21 | 27 |
| reading a set | 21 | 38 | 55 | 32 | 29 |
| load from a page | 24 | 23 | 89 | 92 | 108 |
| atomic increment | 24 | 29 | 126 | 110 | 125 |

The cut took up to 1.7 s to reach every machine, and one load from a page waited 9.1 s for the heal. Only the 23 victims were expelled, and the 20 were back within a second of the heal.

**The sleepers were slower than before.** All 223 had had the lock 8.8 s after the crash, against 6.6, and later turns waited up to 12 s, against 4. Each reads the set while it holds the lock. The cause was not looked for.
