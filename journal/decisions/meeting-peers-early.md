# Meeting peers before a job needs them

## Problem
No creation storm had finished on 1,000 rented machines. Above 256 machines, that network delays a packet if its node has not sent to that peer for half a minute,
and by seconds when many do so at once. A first call opens four paths in a row: the caller's introduction to the head, its answer, and the same from the tail.
A storm pays that for key after key. On any network, the introductions also triple the packets of a crowd's first call.

## Design
Each node goes round the members once in 12 s, beginning after itself. It pings those that it has not met, and on the next visit pings them again, to time the open path. It then also sends an empty data packet, so that both ends derive their key.

- It greets nobody until the members have stayed the same for 2 s, since the council needs new paths more.
- At most 32 greetings are unanswered, so a network that is slow to open paths is asked for fewer.
- Above 200 members, it repeats the empty packet on any path that has been idle for 13 s. No path is then idle for more than 25 s. Nothing answers it.
- Up to 16 members nothing changes, and up to 200 an idle node sends nothing once it has met everyone.

## Results
Simulated, with round trips of 2 ms and 50 µs a packet, one seed. *Cold* is `--cold-ms 3000`. The middle column is this change alone; the last adds [fanning out](fanning-out.md).

| All processes race for one key | Before | Greeted | Now |
|---|---|---|---|
| 150 nodes | 48 ms | | 19 ms |
| 1,000 nodes | 260 ms | | 98 ms |
| 1,000 cold nodes, 34 s after the start | 6.5 s | **5.6 s** | |
| the same after a minute | | 99 ms | 98 ms |

A minute after their start, 1,000 cold nodes create 2,300 keys in 11.2 s.
A job that starts in the first minute of such a cluster still meets cold paths, and the greetings are then part of the rush.

| Local nodes on 32 idle cores, one run each | Before | After, with the day's other changes |
|---|---|---|
| start of 150; of 400 | 4.3 s; 9.3 s | 3.5 s; 9.8 to 10.8 s in three runs |
| an idle agent among 400, % of a core: its first 14 s | 0.47 | 1.22 |
| later | 0.48, 0.49 | 0.64, 0.76 |

Those runs lacked the second ping. An idle node among 1,000 sends 42 more packets a second, and receives as many. It had handled 44 in all.

## Page connections
Opening them ahead was rejected without a trial: 400 nodes would make 80,000 TLS connections for each lane, and most pairs never use one. Their paths are warm anyway.

What hurt was one page that everyone reads, whose tail made a handshake with every node. Above 64 members, single pages now go in datagrams for the first 32 KB between two nodes.

| All attach and read one page, simulated | Before | After |
|---|---|---|
| 1,000 nodes: time; the tail's handshakes | 354 ms; 998 | 236 ms; 1 |
| 150 nodes | 45 ms; 148 | **56 ms**; 2 |

The simulator flatters the old way: it charges a frame as one packet, and a handshake only after the frames of that turn have left.

## A side effect
A node took the network for fast if any one peer had answered within 0.5 ms. Now that it pings every peer while idle, one neighbour on the same host would have switched its aggregators off.
So it ignores the nearest sixteenth of its peers.

## A wrong guess
[Meeting the tail early](a-thousand-peers.md#meeting-the-tail-early-a-loss) had once made all nodes cross each key together. That did not return: a key takes 5 ms at 1,000 nodes.
