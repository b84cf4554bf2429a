# From the last arrival to the last wake

This follows [barriers-and-long-lines.md](barriers-and-long-lines.md).

## Problem
A barrier of 48 that waits for zero took 4.9 round trips (*r*), the neighbours' took 4.5, and one of 896 took 18. Nobody had traced them. Those figures were also
whole rounds, back to back, where the target is for the last arrival. The `calls-last-arrival` rows now measure that, with clocks that are compared over TCP.

## Hops
In the simulator, for 48 processes once placement has settled. `barrier_scenarios.cpp` asserts each.

| Idiom | Before | Now | A whole round | What is left |
|---|---|---|---|---|
| take, then wait for zero | 6 | **3** | 6 | one durable call |
| the same, all on one node | 4 | **2** | 4 | likewise; the round has rank 0's refill |
| a master counts in and posts n | 6 | 6 | 6 | the post, the master's claim, the offers and their claims |
| neighbours | 6 | 6 | 6 | two durable calls by one thread |
| turnstile, without its page | 9 | 9 | | lock, post, take |
| a master posts or sends to each | 98 | 98 or 99 | 188 | 47 durable calls by one thread |

## The zero permit
The last arrival's wait can only succeed, so its node gets a permit to answer it. The home keeps the semaphore at zero until the node surrenders the permit, which it does behind the last
wait that it expects. The home learns the pattern by itself: a semaphore earns permits once every taker of a round has gone on to wait, and loses them at a recall.

**Only one node gets it.** The first design gave one to every node, which would also halve a balanced round. But a wait for zero sets the last pid. If two nodes answer their own, nothing
can tell which came last, and one of them may have heard of the other's return. Logging a doubtful `GETPID`, as for two ends, would have been a new silent difference from Linux. So the permit
goes out when one node alone has takers that have yet to wait, and it also ends a wait that is already on its way. The gain is that node's lag behind the next slowest, up to a whole call.

1,500 random runs used it 15,800 times and recalled it 8,000 times, with no failure. The price: if the holder crashes between its take and its wait, changes to that semaphore wait for the lease.

## Many nodes
One node sent a packet to each of the others. Now 64 or more parcels in one flush *fan out*: up to 16 addressees share datagrams to the first of them. Hops at 0.85 ms, with 25 µs a packet and six
processes a node, one seed (`keyspan-sim --nodes N --packet-us 25 --barrier zero`). The simulator now charges for a packet before it leaves, and both columns have the permit.

| | 150 nodes, before | now | 1,000 nodes, before | now |
|---|---|---|---|---|
| zero | 9.8 | 6.4 | 34.8 | 9.5 |
| master | 19.4 | 13.6 | 70.3 | 37.9 |

Aggregators also pass on a lone parcel at once now. They still cost a hop: an earlier form took 6.0 and 16.8 hops on 150 nodes with them, and 4.9 and 12.6 without.
Groups of a fixed count were tried first. One absent node then shifted all later groups, and each new pair of nodes costs two hops to meet. Now ids decide where a group starts. Groups
of one datagram each had done as well in this steady case, with 8.3 and 32 hops on 1,000 nodes, but shifted whenever a parcel grew.

**The master's barrier misses its target at these sizes.** To its 6 hops come one because so many claims pass down the chain, one for each of its two waves, and the packets: two waves, and a claim from every node. Bundling the
claims on their way back through the same groups was not built. On paper it leaves about 25 hops at 1,000 nodes.

## On machines
8 rented 4-core machines, on several occasions, each with other machines. Pairs were 1.2 to 4.3 ms apart. Each figure is one run's p50, and the two builds took turns.

| *r* | 671d199 | Now | Target |
|---|---|---|---|
| 48 at zero | 3.8, 4.4 | 3.1, 3.7; later 3.7, 3.2, 2.8 | 1.9: **missed** |
| 48 with a master | 7.2, 8.4 | 6.3, 6.2; later 6.2, 5.7 | 3.75: **missed** |
| 896 at zero | 9.8 | 6.3; later 6.1, 8.2 | **missed** |
| 896 with a master | 15.9 | 13.0; later 11.0, 13.1 | **missed** |
| 48 at zero, whole rounds | 4.3, 8.9 | 5.4, 6.2 | no gain to be seen |
| 48 at zero, on 8 local nodes 6.4 ms apart | 3.6, 3.4 | 2.3, 1.9 | |
| the same, whole rounds | 3.7, 5.1 | 3.6 | |
| the same with neighbours | 3.6, 3.1 | 3.2 | |

A last set of machines was more uneven, and gave the worst figures, with no run of the old build beside them: 4.3 at zero, 6.8 with a master, and 6.9 and 7.6 for whole rounds at zero and with neighbours.
In the farthest machine's round trips those are 2.7, 5.8, 4.6 and 5.1. They were not traced.

Every agent then logged each parcel and call, and the logs were put on one clock. Single rounds, in ms:

| | Whole | In the network, with each agent's wake-up | Agents and threads | The same packets by bare UDP |
|---|---|---|---|---|
| 48 at zero | 8.7, 9.9 | 7.7, 8.9 | 1.0, 1.0 | 6.9 |
| 48 with a master | 11.6 | about 10 | about 1.5 | 13.2, on random chains |
| neighbours, a round | 9.8 | 8.6 | 1.2 | |
| creating an object (p50) | 5.5 | 5.0 | 0.5 | 4.8 |

So about nine tenths is the network. *r* is a mean over busy pairs, while a barrier waits for its farthest machine, and every hop after a pause wakes an idle machine and its tunnel. A program that only sends those packets
took 2.0 *r* for the zero barrier and 3.9 *r* for the master's, in its own *r*, so it misses both targets too. The neighbours' round was exactly two calls by the one slow machine, so it has not grown since 0.3.0. That was the draw of machines.

With 112 processes a node, the agents count. At zero, of 15.9 ms the head and the tail each spent 1.1 making 895 offers. A node took 3 to 4.4 to check and wake its threads, at 27 to 39 µs each, mostly in the kernel's signal to a halted core.
The other 9 were the network. With a master, of 30 ms the offers took 2, the checks 1.5 and the wakes 2. The claims' way through head and tail took about 4, the wakes of those two nodes' own threads held others up for 2, and the rest was 7 hops.

| Tried | Result |
|---|---|
| a step's previews to one node in one message, and packets before the node's own wakes | kept; with the permit they make the gains for 896 above, and were not timed apart |
| no gathering of parcels | 4.0 *r* against 3.7 for the neighbours. The guess was that it cost up to 0.75 *r* a call, and the trace showed 25 to 70 µs a hop |
| agents that always poll | 5.6 *r*. They take the tunnel's core |

## Not built
- **One command for all of a node's claims** would save about 3 of those 30 ms.
- **Posts in two hops**, as deposits with the whole chain. That saves the neighbours one hop of six and the other idioms none, for two more packets on every post.
- **Posts that return early.** No undo would make them again after a crash, and the thread may have told others.
- **Sending a thread's next calls with this one**, where its code is bound to make them with nothing visible between. It is the only sound way to shorten a master's loop of posts. It needs signals held across calls and
  sequences at the home, and a wrong proof would make a call that the program never made.
