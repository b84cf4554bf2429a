# Moving a hot shard off a slow machine

## Problem
Of 150 rented machines, a few have round trips of 4.5 ms where the others have 2. The customer's hottest queue holds 64 messages, so its rate is bound by the time of a call.
If its head or tail is such a machine, it fills, and every process of the job waits for it. With six slow machines, that is about one job in twelve.

## Design
A call passes into and out of each member of the chain, as a round trip between the head and the tail does. So that round trip is the chain's price, and a busy head measures it anyway.

A head whose shard has had 2,000 calls a second for 1.6 s, from a crowd, tells one caller that price every 0.4 s. The caller looks among the little-used shards that it heads for a chain that is
a third quicker, by at least 0.6 ms, and has no busy member. It asks the council to exchange the two, as it does to [draw a head to itself](moving-heads.md). Nothing moves on a network whose round trips are under 0.5 ms.

The price is the least of the last 12 to 24 pings. The least ever would miss a machine that becomes slow, and a mean would count the hot shard's own queues against any machine that had it.
Having the council rank machines was not tried: it would put measurements in the map.

## Results
Simulated: 150 nodes, 50 µs a packet, six slow machines, a tenth of all packets late by 1 ms on average, and 0.4 ms of wake-ups a call. The hottest queue's head is made slow too.

| Share of the customer's load held, for two sets of keys | Before | After, from 4.5 s on |
|---|---|---|
| slow head | 78%; 77% | 99.7%; 96% |
| `msgsnd` p99 | 167 ms; 173 ms | 74 ms; 90 ms, with the backlog |
| no slow head | 99.5%; 97% | not run; **90%** |

The backlog of the first seconds had not cleared when the runs ended. With the second set of keys one node handles over 18,000 packets a second, which is its limit, so the queue fills sooner or later with or without a slow head.
Its 97% was measured 3 s earlier in the run than its 90%, and no shard moved while the 90% was measured.

## Limits
It sees a slow path, and a machine so loaded that every ping waits. It does not see one that loses its processor now and then. It has not run on separate machines.
