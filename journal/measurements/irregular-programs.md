# Where the time of untuned programs goes

These five were the held-out set, and have now been read. Times are seconds, for 24 ranks on 4 nodes of an idle guest with 32 cores.

    bench/programs/run irregular --length 0.1 --seed 83

| | Kernel | Keyspan | Times the kernel | [Earlier](proofs-and-three-hops.md) | Rough floor |
|---|---|---|---|---|---|
| `bricks` | 0.23 to 1.09 | 6.4, 6.7, 8.0 | 28 to 35, against the kernel's best | 24, or stopped at 6 s | 2 |
| `evolution` | 0.45 | 4.0, 4.9, 4.6 | 9 to 11 | 12 to 13, or stopped | 1.5 |
| `horizon` | 0.15 | 3.8, 3.3, 3.0 | 21 to 24 | 25 to 28 | 0.5 |
| `kriging` | 0.30 | 5.0, 4.5, 5.0 | 15 to 17 | 19 to 20, or stopped | 1.3 |
| `one_way` | 0.12 | 1.9, 2.0 | 15 to 16 | 16 to 18 | 0.5 |

**They gained a tenth to a fifth, and `bricks` nothing.** The earlier runs were on another guest, and did not take turns with these. This build had two designs that were [then removed](../decisions/summaries-of-loops.md),
and a flaw that cost `horizon` about half its proofs. A run with all its proofs took 3.2 s too.

The floors are estimates for strict segments. They take a call or a save as 0.12 ms, a hand-over as 0.4 ms, and 1 GB/s from a node.

| | What it cannot avoid | Where its time goes |
|---|---|---|
| `bricks` | About 4,400 holds of one lock, in series. | Each hold visits or fetches the table's page, and its unlock waits for the node's bricks to be saved. |
| `evolution` | About 7,000 stores to one page that all nodes keep reading, each with a recall and a new copy. | That page was 70% of all waiting. Its models cost a miss for each trial, since `malloc` ends a proof. |
| `horizon` | Two calls of the master for each tile, in series, and 200 MB to each node. | A rank waits 0.6 s in faults. The rest is in calls: each of the master's sends waits for its own node's workers' saves. |
| `kriging` | Each `semop` saves the rank's whole trailing matrix: about 4 GB in all. | Those bytes, and proofs of 60,000 steps, since a triangular nest is run column by column. Proofs were a third of its time. |
| `one_way` | Every task adds about 100 pages under the first slab's lock, in series. | A rank waits 0.3 s in faults. An unlock waits for the node's other holders' pages too. |

We had expected misses to be the cost, since they dominate with 2 ranks on a node. With 6, cutting `horizon`'s misses several times over hardly changed its time.
**The next bottleneck is a release on the serial path that waits for its neighbours' saves.** Not waiting for rewrites did not help `one_way`: it took 2.3, 1.8 and 2.4 s.

Stores that depend on shared data are slower still. Fast sweeping took 58 times the kernel's time, and rays that add to a gradient 100 times, in one short run each. Both had about 85,000 misses.
The agents' time for those is spread thinly over wake-ups and packets.
