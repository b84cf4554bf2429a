# Stewards: taking the renewals off the leader

## The problem
The leader took four packets a second for each node. That missed the idle target of 1% of a core at 150 nodes, and at
1,000 it was worse than a cost. With 200 µs a packet the simulated cluster did not start. With 100 µs and the customer's
load, which [a new run](a-thousand-peers.md) put on every node, the leader fell behind and all 999 others froze.

A [profile](strain.md#the-idle-leader) had shown sending and waking up, and no function to tune.

## Options
| | Packets a second at the leader of 1,000, by arithmetic | |
|---|---|---|
| batch the leader's system calls | 4,200 | Not built: the time goes on waking each receiver, and a tunnel charges by the packet |
| renewals ride on the ring's beats | about 300 | Not built: each hop waits up to 50 ms, and one dead node breaks a whole stretch |
| the followers gather them | about 250 | Not built: each of the four then takes a quarter of the old load |
| one member of each of about √N groups gathers them | about 500 | Built |

The map already went down a tree with those groups. Using the same tree has a second gain: where paths are opened on demand,
the renewals keep open exactly the ones that the news of a crash will take.

## Design
Above 16 nodes, each node sends its renewal to its group's *steward*, which waits 25 ms, sends the leader one batch,
and hands out the grants. It also tells the group when to renew next, or the batches would hold one or two each.

Safety is as before. A lease counts from when its holder sent the renewal, and the leader grants it after a round that began
after it arrived, so a steward can only make it shorter. If no grant has come after 150 to 250 ms, the node asks the leader
itself. Reports, probes and requests always go directly, and each node uses that path every 15 to 20 s to keep it open.

## The idle leader of 150
Percent of a core, over 6 to 8 s, on a 32-core machine with other work. The load moves every figure, so compare each with
the median agent beside it.

| | Load | Leader | Its wake-ups a second | Median agent |
|---|---|---|---|---|
| before (`2d78b89`) | 33 | 2.12 | 343 | 0.36 |
| the same, four runs | 31 to 42 | 3.68 to 4.13 | 308 to 355 | 0.49 to 0.63 |
| stewards (`d93a699`) | 15 | 1.08 | 144 | 0.31 |
| stewards (`d5be80c`) | 36 | 1.34 | 159 | 0.39 |
| and a resting leader (`86d5714`) | 16 | **0.83** | 112 | 0.32 |
| the same (`9d2a0ff`, `cb389bd`), five runs | 29 to 62 | 1.27 to 1.45 | 60 to 92 | 0.50 to 0.64 |

So the target was met in the one run on a half-idle machine, and missed on a saturated one.

After the first step, sending took 27% of the leader's time, `epoll` 21%, and its 40 passes a second over all members
about 15%. The second step makes those passes ride on every second heartbeat until anything but a renewal arrives, and
sends the leader's own beat with the heartbeat. What is left does not depend on the cluster's size: 20 heartbeats a second to
each of four voters, which the election time-out needs. A steward costs about 0.15% more than its members.

Failover is as fast as before. In one run of each kind of `bench/failover crash --nodes 24 --load 0.05 --cold-mb 16`, calls resumed
after 249 ms and the undo came after 3,248. For the leader those were 424 and 3,604.

## A thousand simulated nodes
| `--packet-us 150 --cold-ms 3000 --start-s 30`, one seed | Before (`b12067d`) | After (`cb389bd`) |
|---|---|---|
| the leader's packets a second at rest | 4,180 | 560 |
| during start-up: its packets | 108,000 | 42,000 |
| its megabytes | 192 | 27 |
| its handshakes | 1,005 | 163 |
| a median node's packets, megabytes and handshakes | 831, 0.5, 2 | 834, 0.5, 2 |

The megabytes were the whole map, which a newcomer now gets from its steward. At 200 µs a packet the cluster starts, with
or without cold paths, and with the starts spread over 30 s or none. One seed at 300 µs passed too.

## What went wrong
- The first version (`431ca88`) sent a renewal *either* to the steward or, once that was late, to the leader. It started at
  200 µs, but a new leader never caught up, in three seeds of three: being late sent everyone to the direct path, which kept it
  late. Now the renewals through the steward never stop, and even a late grant puts off the direct one.
- A thousand applicants within 2 s still filled the leader's queue for good. Counting its packets by kind showed that most
  were answers that granted nothing, evidently to Hellos that had grown stale in that queue. A leader that is behind now drops those, and in a crowd a
  node doubles its wait between Hellos, up to 2 s.
- The leader drops a Hello that is older than one it has. A direct one that left within the steward's 25 ms thus cancelled the
  gathered one, and its node stayed on the direct path for ever. The simulator showed only 40% more packets than expected. A
  unit test in which all nodes start at one instant showed every node doing it.
- At 200 µs, up to 385 nodes freeze for a moment during start-up. With cold paths up to three do when
  the leader crashes (52 did at 50 µs before). Keeping the stewards' paths to every voter open might end the latter. It was not tried.

Random runs have at most nine nodes, so bad luck gives them stewards now and then. With stewards forced on, 8,000 seeds and
40 of each scenario passed.
