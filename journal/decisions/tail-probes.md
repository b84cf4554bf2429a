# Mending a lost packet in a few round trips

## Problem
A lost last datagram waited 175 ms, and a lost last segment of TCP 200 ms, even where a round trip is 0.1 ms. With 5% loss at one node of eight, the others' `semop` had a p99 of 220 ms.

## Options
1. **Always send again after a few round trips.** A trial cut that p99 to 39 ms. But receipts wait up to 120 ms for a packet to ride on, so a lone datagram would become three packets, and packets are what limits a crowded node.
2. **Do so only where a datagram was lately lost.** Chosen. A datagram that is sent again and brings its receiver news proves a loss, which a peer that is only slow never does. The receipt says so, and both ends probe that path for 10 s. Three such paths make a node probe all of its own.

A probe goes after two round trips and 1 ms, and then at twice the wait so far. A node sends at most 2,000 a second, and none to a peer that says it is busy. The 175 ms time-out and all that follows from it are unchanged.

For TCP, `TCP_RTO_MIN_US` can lower the least time-out to 5 ms, which the kernel rounds up to its tick. At first every socket set it. That was wrong: when a repair filled a shared link's queue, round trips jumped from 0.1 ms to 100,
and connections probably sent everything several times. So a connection now sets it only for about 500 writes after a resend that its peer did not call needless. It looks at every 16th write.

| 2 GB behind 1 Gbit/s in all, with calls, reads and writes | The repair took | The longest page access |
|---|---|---|
| 5 ms on every connection | 14.1 and 11.7 s | 1.6 and 1.1 s |
| 200 ms | 7.5 s | 0.63 s |
| 5 ms only after losses | 7.6 and 7.7 s | 0.66 and 0.69 s |

The last row also had [a smaller window for copies](repair-order.md), which was then dropped. No test guards this rule.

## Measurements
Eight local nodes on a busy machine, one run each.

| | Before | After |
|---|---|---|
| `semop` pair, p99, with 5% loss at an idle node, which keeps its shards | 220 ms | 10 ms, against 5 with no loss |
| a stencil, likewise, as times its healthy time | 5 to 8, in earlier runs on 8 and 16 nodes | 1.7 to 2.8, on 6 |
| tail probes in 8 s with that loss, beside about 8,000 calls and writes | | 1,199, and a receipt for each |
| tail probes among 100 overloaded nodes on 8 cores, in 40 s | | 0, beside 407 ordinary time-outs |
| tail probes with no loss, in four runs with delay, a narrow link, a starved agent or no fault | | 0 |

## Limits
The first loss on a path still costs 175 ms, and the first few on a connection 200. A lost SYN costs 1 s. Before Linux 6.15, or with a tick of 10 ms, TCP still waits 200 ms.
