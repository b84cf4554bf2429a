# Moving a head to its caller

## The problem
A call goes caller, head, tail, caller: three hops, or 1.5 round trips (*r*). From the head's own node it takes two.
A master that makes a `msgrcv` and a `msgsnd` for each task sets the pace of its whole job, and its queues were wherever their
keys hashed. [calls-in-round-trips.md](../measurements/calls-in-round-trips.md) has the times before and after.

## Which chain
Two crashes at once lose data exactly when the two nodes share a chain, so a move must make no new pair.

| Option | Why not |
|---|---|
| A hint that the leader's balancing grants and then leaves alone. This existed, and nothing fed it | The caller gets the old tail, which is usually a new pair. Balancing then takes another seat from it, which may make one more. Hints are not in the log, so each new leader would undo them. Deleted |
| The caller and one of its partners | No new pair at first, but the layout is uneven, and the next balancing has the same faults |
| Move the object, not the shard | Its id names its shard |
| **Exchange chains with an idle shard that the caller heads** | Chosen. It costs a second move, of a shard that is often empty |

After an exchange the cluster has the very same chains, so the copysets, the failure domains and the balance are untouched,
and nothing need be remembered or logged. No node can collect more heads than its share. Above 256 nodes that share is under
four, too few for one master's queues; such a node may take up to four without an exchange, on one of its own chains.

## Who, and when
The head counts, for each node, the commands that it answers in their own step. That is one for each call, whether or not it
sleeps, and needs no knowledge of queues or sets. Counting all commands was rejected on paper: a sleeper sends two, so the
blocked senders of a full queue would take the head from its receiver. A sleeping call counts 4/5, to break a tie.

A node is invited if, in two windows of 400 ms running, it makes a third of the calls, and half as many again as the head's own node,
by a margin of three standard deviations. So it takes about 23 calls a second, and a burst of set-up calls moves nothing. Nothing
ever moves a head *away*: when a crowd follows a set-up phase, nobody has a third, and the head stays.

The invited node chooses the shard to give up, since only it knows which it uses. It judges by a peak that halves every 2 s. The least
of a hundred single windows would look idle by chance, and a node that calls every shard would exchange for ever.

Shards over 4 MB stay, and so do those on a chain with a suspected, draining or full node. All stay [while any space has a quota](../bugs/steering-takes-quota.md).

## What a move costs
The shard is sealed while it is copied, the council commits, and the map comes back. Each call that arrives meanwhile waits once.

| | |
|---|---|
| the one stalled call of a serial caller, in the simulator (16 seeds) | 8 to 12 hops |
| the same on 8 local nodes, r = 2.4 ms | 13 to 25 ms |
| the recorded load at 0.03x on 8 local nodes for 25 s, 64 objects | 5 objects moved, each once: 4 queues and a set |

Part of the stall is a connection that opens after the seal. Asking the new members for room first was meant to open it, and saved about
a hop: a small message goes as a datagram on any lane. It was taken out.

## Objects without a key
Creating all of them in the creator's shards would save a hop each. But on 150 nodes a master's 2,300 objects would then share seven
shards for life, and the crowd that follows would have one machine to call. So each lap of 1,024 creations still visits every shard, the
creator's first, and a removal gives a shard its turn back. A program with a few objects, or one that makes and removes them, pays 1 r.

## Setting up and opening 2,300 objects
`SETALL` took two calls, because only the set knows how many values to read. Reading 128 bytes on a guess worked, but a sanitizer in the
program would see the overrun, and the bytes would leave the machine. Now the guess is the size that the thread's last call, a `semget` of
that set, asked for. A creation and its `SETALL` take 3 r.

In an open storm, a get that finds an identical one under way waits for it to return ([open-storm.md](../measurements/open-storm.md)). That looked like
a factor of two on a slow network. It is not, since the processes spread out after a few keys. Sending waiting gets after 0.5 ms took 119
hops for 40 keys against 128 in the simulator, and 2.62 and 2.69 s against 2.44 and 2.59 s on five local nodes. It was taken out.
Each process pays 1.5 r a key; less needs a cache of keys, and then removals would have to wait for leases.
