# Funnels: bundling a crowd's packets

## Problem
With [parcels](parcels.md), 126 two-core virtual machines nearly held the customer's load: 37,800 messages a second of
40,000. The hottest queue's head received 16,600 packets a second and sent 3,500. The agent took 32% of a core there, and
the virtual network's tunnel took the rest of the machine. Receiving cost about twice what sending did: a node was
comfortable up to about 9,000 packets in. Once that head's calls took 10 ms, the queue's 64 places filled, and
`msgsnd` had a p99 of 310 ms.

No caller sends enough to batch its own: each has about 130 parcels a second for that head.

## Design
A node that gets over 8,000 parcels a second from light senders, on a network with a round trip of 0.5 ms or more, picks
four peers that are not busy themselves. Its acknowledgements tell each caller which of them to use. A funnel holds
parcels for up to 1 ms, or until they fill a datagram. Below 5,000 a second the advice stops.

Nothing is agreed and the council is not told. The streams still run from end to end, so a funnel holds no state that
matters, and its failure is a burst of loss. Anything sent again takes the direct path. A caller leaves its funnel when
the council suspects it, a parcel times out or the stream stalls.

Fixed group leaders, the idea in [packets.md](packets.md), would add the hop to every call, or need a list of hot
objects in the map.

## Results
| 99 callers, 16,000 calls a second, 2 ms round trip, in a unit test's network; six funnels (`7d4569d`) | |
|---|---|
| packets at the hot node | 6,300 a second |
| longest wait when a funnel dies and is suspected after 250 ms | under 300 ms |
| the same if it is never suspected | 714 ms |

| 1x on rented two-core machines, one run a row | the hottest head's packets in / out | held | `msgsnd` p99, from the call |
|---|---|---|---|
| 126, no funnels | 16,600 / 3,500 | nearly | 310 ms |
| 126, six funnels | 7,500 / 6,200 | but for 15 calls; the hottest queue stayed full | 212 ms |
| the same with other keys, and so another head | 6,900 / 7,100 | yes | 11 ms |
| 144, with funnels, for 36 s | | no: 38,500 messages a second | 327 ms |
| 144, four funnels and compact integers (`12301e9`), two runs of 20 s | | yes | 9 to 10 ms |

So 1x is at the edge of these machines, and depends on whether the host throttles the hottest head. 1.25x was not held.

Once a head keeps up, it sends more: its parcels to the tail are full, so their number follows the bytes. Most of a
command's bytes were the zeros of wide integers, so calls now write seven bits a byte. The council's log keeps its format.
Four funnels fill their bundles sooner than six. The estimate for both changes was a quarter fewer packets at the head.
The runs do not confirm it: each had other machines and keys, and their busiest receivers still took 6,600 to 7,800 a second.

## What it costs
The hop and the wait add about 1.5 ms to each call of the crowded node, and a *full* queue's rate is bound by the round
trip. In the simulator at `7d4569d`, with 126 nodes, packets that cost nothing and a tail stalled for 50 ms:

| messages a second on one queue | direct: latest `msgsnd` and `msgrcv` pair | through funnels |
|---|---|---|
| 6,400 (the customer's hottest) | 7 ms; on schedule within 0.5 s | 10 ms; the same |
| 9,000 | 7 ms; within 0.75 s | 10 ms; the same |
| 12,000 | 7 ms; within 1 s | still 270 ms behind after 2 s |

So on machines that can take 24,000 packets a second across a slow network, funnels lower the ceiling of one full
queue. A better trigger would be the machine's real load, but the tunnel's time is not the agent's, and programs may
be using the cores for good reason.

## What went wrong
A caller that sends much is left on the direct path. The first limit for that was one number, 800 parcels a second, and
the scenario `full-queue-recovers` then failed for one seed in 20, with callers at about 850. The likely cause is that they changed
paths every quarter of a second, and that each change reorders parcels, which counts as loss. A caller is now heavy
from 600 until it falls under 300, which also keeps that scenario's callers off the funnels.
