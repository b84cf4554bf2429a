# A thousand nodes on a slow network

## The problem
Large rented clusters make their tunnels on demand: the first packet to a peer after 30 s of silence can take seconds
when many nodes start sending at once. The simulator got that (`--cold-ms`), a cost for handshakes, and starts that
are spread over 30 s. The wait is drawn from 0 to 1 ms for each path opened anywhere in the last second, 3 s at most.
That is a guess at such a network, not a measurement of one.

    keyspan-sim --nodes 1000 --packet-us 50 --cold-ms 3000 --start-s 30 [--council]

The cluster did not start. Each join changed the ring of watchers, and a new ward's first beat was late. Reports drew
probes, the answers queued at the leader, 75 ms passed, and nodes were suspected: 143 in the second second. Each
suspicion changed the ring again and sent a new map down a new tree. A healthy node was expelled after 7 s.

## What changed
The first four went in together, so their separate effects are not known.

| Above 64 nodes | Why |
|---|---|
| A doubted node gets 10 ms more for each other in doubt, plus twice the third longest recent delay of an answer | Three witnesses, so that one flapping node slows nobody's failover. A calm cluster still waits 75 ms |
| A new ward is not reported for 5 s, and the leader drops reports from a former watcher | Late renewals still find a dead one |
| An old echo counts if it is newer than the node's last (at any size) | A queue of over 0.8 s made every Hello invalid, so the leader called nodes silent while it read their messages |
| Deltas are batched for 50 µs a node, and the tree is chosen by address, with the oldest members relaying | The tree was by position in the map, so every join made 1,000 new paths |
| A source copies shards to 32 nodes at a time | If the council starts first, five nodes hold everything, and one of them leads |
| A leader with over five open rounds judges nobody, repairs no maps, and renews each lease every second | See below |

With the first four, 50 µs a packet passed. At 140 µs a leader that once fell behind stayed behind, and expelled dozens
of nodes. My guess was the rebalancing alone, but bounding it did not cure that: late answers made nodes ask for maps and
go through relays, which kept the queue full. The voters' replies wait in that same queue, so the count of unconfirmed
rounds measures it with no clock or socket.

Placing 3,072 shards on 1,000 nodes also took about 170 ms in a profile, against an election time-out of 300. A cheap
lower bound on each candidate's cost brought the test of it to 32 ms.

## Results

| Simulated, 1,000 nodes | Result |
|---|---|
| 50 µs, cold paths: start-up, a creation storm, 6,000 processes on one set, load, a crash | two seeds pass; only the dead node is suspected, and none freezes |
| the storm in that run: 21 keys a process | 62 to 64 s, against 0.65 s with warm paths |
| 50 and 140 µs, cold paths, the leader crashes | 52 and 38 nodes freeze until their paths to the next leader open; none is expelled |
| 140 µs, warm paths | two seeds pass, which both failed before |
| 200 µs | **does not start**: renewals alone take 84% of the leader |

## The 115 expulsions
An earlier run of 1,000 real agents on one machine had them, and kept no logs. They did not come back, so their cause
is inferred. All these runs were on 32 cores that had other work.

| Code | Run | Suspicions | Expulsions |
|---|---|---|---|
| 3f67cd8 | start-up | 259 | 0 |
| 3f67cd8 | start-up on 4 cores, unfinished after 45 s, with 11 changes of leader | 39 | 0 |
| 7e99848 | start-up, then 25 s of a race by 2,000 processes, which did not finish | 0 | 2 |
| 7e99848, 500 nodes | start-up, and a whole race by 1,000 processes in 11 s | 0 | 0 |

The two came as 1,000 jobs were ended at once, at a load average of 360. Hundreds of nodes froze in those two seconds, and
two wardens died, most likely by the fence for freezing too late. All nodes share one kernel there, and samples show
wardens waiting in `synchronize_rcu_expedited`. So there are two candidates: that, which separate machines do not have,
and the leader that falls behind, which the simulator reproduces. The two
were [a bug in the warden](a-thousand-peers.md#the-two-wrong-expulsions), as it turned out.

## The idle leader
At 150 nodes it takes 3.5% of a core, and the target of 1% is still missed. A third of that is `sendmsg` and a fifth
is waking up; no function of the council's stands out. The answers alone cost the whole budget, so only gathering
renewals up a tree could meet it. That was not built: it puts a third node, and a path that may be cold, into every lease.
[It was built later](stewards.md), with the direct path as a fallback.
