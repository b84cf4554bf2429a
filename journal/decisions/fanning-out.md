# Answering a crowd through its own nodes

## Problem
A barrier's home hears from every node and answers every node, two or three times a round. At 50 µs a packet, one such wave takes 50 ms for 1,000 nodes.
[Aggregators](funnels.md) bundled only what came in, and there were four of them at any size. The goal was a round in 12 round trips (*r*) on 150 nodes, and 20 on 1,000.

## Design
When one flush has calls' data packets for *n* peers, it puts up to √*n* of them in a datagram, and sends that to the last one's node, which passes on the rest. No tree is kept or agreed.
It does so only for 24 peers or more, on a slow network, and if *n* packets at 50 µs take longer than a hop. There is now one aggregator for each 100 members, and at least four.

| Trouble | Answer |
|---|---|
| A later data packet overtakes one that took the detour, which looks like a loss. | For 10 ms, later ones say so, and the receiver holds back its first report of the gap. |
| The receiver has no path to one of the others. | It returns those data packets, and the sender goes directly for 5 s. |
| The receiver has crashed, and is not yet suspected. | The others wait for a time-out: 175 ms, or 0.9 s at 1,000 nodes. This is a new way for a crash to delay a bystander. |

## Results
`keyspan-sim --nodes N --packet-us 50 --rest-s 14 --job zero-barrier,gate-barrier`, with *r* = 2 ms, six processes a node and one seed. Rounds run back to back. Each pair is without and with `SEM_UNDO`.

| A round, in *r* | Before | More aggregators alone | With fanning out | Goal |
|---|---|---|---|---|
| 150 nodes, wait for zero | 14.1, 13.7 | 14.0, 14.1 | 10.9, 10.4 | 12 |
| 150 nodes, counter and gate | 18.0, 17.8 | 17.1, 17.4 | **12.8, 12.7** | 12 |
| 1,000 nodes, wait for zero | 77, 76 | 74, 73 | **33, 32** | 20 |
| 1,000 nodes, counter and gate | 82, 85 | 87, 88 | **30, 29** | 20 |

The first two columns are rounds 21 to 30, and the third is rounds 41 to 50. In rounds 21 to 30 on 150 nodes, the wait for zero took 11.2 and 13.6, since the home had hardly called in its aggregators.
The gate took 11.2 and 11.1 there; by the later rounds its head has moved to the master. A first round has no aggregators, and takes 17 to 22 *r* on 150 nodes and 117 to 158 on 1,000.

Under the customer's load with slow machines, fanning out took the busiest node from 18,400 packets a second to 16,900, and `msgsnd`'s p99 from 27 ms to 18.

| Also tried, at 1,000 nodes unless it says | Zero | Gate |
|---|---|---|
| 4 aggregators; 10; 16 | 31; 32; 35 | 33; 31; 32 |
| fanning out from 20 peers; from 40 | 32; 32 | 30; 31 |
| 150 nodes, aggregators that wait 0.5 ms; 0.25 ms, in place of 1 | 13.2; 13.2 | 10.7; 10.7 |

## What is left
Bytes. A command takes about 70 on its way in and 90 down the chain, and 6,000 processes make 18,000 a round. That is over 1,000 full datagrams for the head, or 25 *r*.
The simulator charges nothing for applying them, so real machines will be slower still. Reaching 20 *r* needs one command for all of a node's equal calls.

Coding each message as its difference from the last might halve the bytes. It was not built, because a packet's size would then show how much two users' messages have in common.

## What went wrong
- The first rule ignored the round trip. With hops of 10 ms, 30 nodes' wake took four or five hops in place of three, and a scenario caught it.
- The second used a round trip that [the greetings](meeting-peers-early.md) had measured. On cold paths that was seconds, so nothing fanned out: 29 *r* at 300 nodes, where it now takes 11. Each path is timed again once it is open.
