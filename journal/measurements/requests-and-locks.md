# The customer's load with servers and real locks

`bench/run requests` has the rates of `mix`, but its calls wait for each other and write pages. 1x is 140,000 calls a second. **Keyspan does not carry it on one machine.** [A later entry](floor-of-a-held-call.md) measures the floor, and tries more threads.

## On 32 idle cores
The build had three-hop calls and [waiting steps](../decisions/silent-steps-wait.md), and still had inquiries. The guest has AMD EPYC cores. Each run took 2 s, and every answer was right.

| Offered | Calls a second | Processor time for a call, µs |
|---|---|---|
| 1x on 150 nodes | 55,100; 43,900; 47,900 | 491; 572; 525 |
| 0.4x on 150 nodes | 46,600 | 554 |
| 2x on 16 nodes | 102,500 | 186 |

All fell behind, so their p99 is the backlog: 0.9 s at 0.4x. On 150 nodes the agents took 25 cores. On 16, each agent took a whole core, polling included, and about 13 cores stayed idle. More threads should help there, and were not tried.

A message to a blocked receiver took 549 µs, against 281 for `handoff-safe` on Redis. The goal is half the peer's time. Valkey was not run.

## Where the time goes
The rest is from 19 nodes on four cores of a guest with a load average of 50 to 85. One build's cost ranged from 216 to 293 µs within two minutes, so only counts and side-by-side runs mean much. Most runs had 250 sets and 38 queues.

| For each call, saturated | 930a19b | With three hops and waiting steps |
|---|---|---|
| packets | 5.1 | 3.0 |
| context switches | 5.0 | 4.0 |
| turns of an agent's loop | 3.7 | 3.2 |
| system calls | 25 | 19 |

The counts cover everything on those cores, and the first column had 2,000 sets. In two pairs of like runs, 930a19b took 581 and 547 µs a call, and a build that also lacked inquiries took 484 and 379. A bare chain of packets takes about 49 µs there.

Half of the busy time is the agents' own code and libraries, and two fifths is their system calls. Waking and switching threads take 18%. Samples fell in 2,700 of the agent's functions, and none had 1%.
Two periodic jobs stand out among the system calls: the futex watch's search of `/proc`, and the memory watch's trial mapping. Their share of the time was not isolated.

## What gained nothing
A load that misses the TLB took 381 ns on this guest, and 211 with huge pages. So our guess was that an agent pays for each page that it touches on waking. Packing its code did not help, so for code that guess was wrong.

| µs for a call | Without | With |
|---|---|---|
| static Abseil and libstdc++, side by side | 469 | 474 |
| and the sampled functions' sections ordered together | 667 | 657 |
| and mimalloc | 657 | 666 |
| ordered, with huge pages for the heap | 700 | 725 |
| each agent pinned to a core, side by side | 700 | 782 |
| the same, in turn | 293; 260 | 295; 231 |
| agents under `SCHED_BATCH`, in turn | 293; 260 | 315; 258 |
| `-DNDEBUG -fno-semantic-interposition -fno-plt`, 150 nodes on the idle guest | 491; 572; 525 | 514; 535 |

None was kept. The last row's third run met [a crash](../bugs/unread-code-crashed-the-agent.md).

## A lone call
We had guessed that a held caller [pays for waking its halted core](cost-of-the-holds.md). fc2ed92a tests that: while the agent polls, a `SCHED_IDLE` thread spins on the caller's core.

| A lone `semop` on the idle guest, p50 in µs | | | | | | |
|---|---|---|---|---|---|---|
| without | 114 | 109 | 151 | 151 | 125 | 121 |
| with | 110 | 103 | 147 | 121 | 130 | 132 |

The goal is 80, so it was removed. One pair on the busy guest gave 279 without and 108 with. We did not check how often the thread spun on the idle one, so the guess is neither proved nor refuted, and the cause is still unknown.

## Creating many objects
Five key spaces each created 32,000 sets and 32,000 queues on three nodes. The last quarter of a limit is never lent, so each of those creations asks the quota server, which summed over 1,024 shards every time. That took 11% of four cores.
The server now keeps the sum while it only grows, which is exact even though units saturate. The simulator compares it with a fresh sum.

On the busy guest, 930a19b took 56 s and over 80 s, and the new build 23 and 40 s. Builds between them took 14 to 26 s at quieter moments, so the sum's own gain is known only from the profile. The goal of 15 s was not timed on idle cores.
