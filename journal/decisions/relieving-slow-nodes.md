# Relieving a slow node of its shards

## Problem
Every node holds a part of the shards, so every job passes through the slowest. One idle node with 5% packet loss made other nodes' stencil eight times slower.
The council knew only silence, and [steering](leaving-slow-machines.md) moves only crowded object shards, by the least ping, which never shows loss.

## Options
| Option | Why not |
|---|---|
| Nodes report each peer's time-outs and slow answers, and the leader counts | Among 150 nodes, one pair exchanges too little for 5% to show in seconds. Receipts are late on purpose, so they give no times. A relieved node has no traffic, so nothing would show its recovery. |
| Every node pings all others all the time | It takes about 150 pings a pair to tell 5% from none. |
| Keep the shards, and only move the heads | A call passes through the whole chain. |
| **A cheap alarm, then a short check by a panel** | Chosen. The cost falls on the rare event. |

None of the first three was built.

## The design
- **Alarm.** Beats, which each node already sends to its watcher, carry a number and a time. Two that are lost or late within 1.5 s make a complaint. A constant delay shows in no beat, so the watcher also sends one echo a second. An idle node thus sends 24 packets a second in place of 22.
- **Check.** The leader names six nodes: up to three from complaints, and the rest at random. Each sends the other five 40 echoes a second for 4 s. All are treated alike, so the others are the control, timed at the same moments by the same clock. One check runs at a time.
- **Judgement.** Most of the panel must find a node much worse than the median of the others, in three of four rounds. The node's own report then says whether its timers were late, how much processor time it used, and how many bytes it moved. It is spared if its own load explains the times.
- **Limits.** One node in ten, and one for each check. A relief ends in the very delta that would leave too few nodes or domains, and when any node refuses a copy or is three quarters full.
- **Return.** After 30 s the node is checked again. The time doubles at each finding, up to 32 minutes. A new leader starts again from 30 s.

The relief is a field of the member in the map, so placement treats the node as draining, and nothing else does. It takes the unused half of a byte. So the log's format 3 differs from 2 only in its first line, and needs no conversion.

## Measurements
Eight local nodes on a busy machine. Four make calls and write pages, and the last runs nothing. One run each.

| The last node has | It holds no shard after | Others' `semop` pair, p99 in ms: before, meanwhile, after |
|---|---|---|
| 5% loss | 5.9 s | 28, 78, 28 |
| 10 ms more each way | 4.9 s | 10, 110, 14 |
| an agent with 5% of a core | 5.9 s | 39, 156, 55 |
| 100 Mbit/s, which that load does not fill | never | 28, 39, 39 |

A short stencil on three nodes of six took 1.9 to 2.7 s when healthy. With 100 Mbit/s at an idle node, successive runs took 6.8, 2.0, 2.7 and 2.0 s. With 5% loss they took 7.1, 2.4, 2.3 and 2.4 s, against 1.6 to 2.1.

| Later runs of it, in seconds | Healthy | As the fault begins | Then |
|---|---|---|---|
| 5% loss | 4.2, 4.2 | 8.6 | 3.6, 3.6 |
| 10 ms more each way | 3.7, 3.7 | 10.9 | 3.4, 3.5 |
| an agent with 5% of a core | 3.7, 3.5 | 9.0 | 3.2, 3.5 |

Nobody was relieved among 100 overloaded nodes on 8 cores in 40 s, nor when one node of four ran 200 busy processes. Nor did about 95 checks relieve anyone that other tests' faults set off on an overloaded machine.

In the simulator, 1,500 seeds of each scenario pass: a sick node is relieved for the right reason, and a busy node or an evenly slow cluster never is.

## What failed
- The first rule relieved a node in most clusters where *every* agent stalled for 60 ms in 100. A node sends only while it is awake, so peers that stall in step with it look quick, and the others slow. Now an agent that stalls is blamed only if it stalls twice as much as the median. A long path [is an exception](../bugs/relief-misses-distant-node.md).
- One pause of 1.1 s spoils three rounds, and two cuts can too. So a check in which an answer took 750 ms says nothing of that node, and a run of losses counts as one.

## Limits
- A narrow link shows only while it is full. Such a node passes its next check, and slows jobs again for some seconds, ever more rarely.
- An agent that is throttled to 8% of a core or more counts as busy.
- A path that is bad between two nodes only, or only for large packets or TCP, is not found.
- The relieved node's own programs stay slow, and so does a job that waits for them.
