# Whom to expel when two nodes cannot talk

## The problem
Two nodes both hold leases, and no third reaches both. One must go. Two seeds showed that the rule was wrong.

- **9000811.** A node heard only the leader, and reached only one other node. Each renewal arrived late, by a relay, so
  it was suspected and cleared twice a second. Each suspicion restarted the 10 s that links wait before they complain,
  and erased the complaint at the council. Nobody was ever expelled.
- **7022494.** The council blamed the node that was cut from its leader, and never the leader. With the leader's own
  links bad, it expelled the healthy nodes in turn.

Each became a named scenario first. These ran on 2d78b89, and a run stops at about 20 failures:

| Scenario | Failed before | After |
|---|---|---|
| `node-with-only-one-way-links-is-expelled` | 23 of 27 | 0 of 1,000 |
| `leader-behind-a-firewall-hands-over` | 23 of 23 | 0 of 1,000 |
| `leaders-only-friend-is-blamed` | 23 of 23 | 0 of 1,000 |
| `connected-majority-is-never-expelled`, which draws lasting cuts at random | 4 of 100 | 0 of 5,000 |

## A suspicion pauses a complaint
Links now complain of any admitted peer. The council keeps the complaint through a suspicion, but its age grows only
while both nodes are trusted. If it grew all the time, a node that was silent through a long outage would return to a ripe
complaint. The node still flaps until it is shunned, for about 12 s.

## Blame
| Evidence | Weakness |
|---|---|
| who is cut from the leader (as it was) | assumes that the leader is well placed |
| who has more open complaints | they ripen one at a time, and only where there is traffic |
| who had more opponents in the last minute (not built) | learns by killing the programs of a healthy node first |
| **who connects to fewer members, measured on the spot** | three new messages, and up to 32 connections for each party |

The last has a proof. Let most nodes reach each other, and one of them quarrel with X. X reaches none of them, or that one
would relay. So X counts fewer than half, and its opponent more. The test is a frame each way, since a ping passes a
firewall that blocks TCP. It runs while the complaint ripens, so it adds no time. The old evidence breaks ties.

A leader that loses hands over. It then stands late in elections for a minute, and if it wins one anyway it shuns
itself, so two bad voters cannot pass the office to and fro. Quarrels are reviewed on every tick, not with the other
decisions: a leader without TCP may never commit its last large entry.

## What the random cuts found next
I thought that was all. But 1 run in 1,000 still expelled a healthy node, mostly as *silent* and before any complaint.

| Try | Failures |
|---|---|
| a stranded node also asks the go-between that a voter suggests | 1 of 1,000 |
| it tries members in turn, not by a draw that is weighted by the gaps between ids (7a9653e) | 5 of 5,000: no gain that I could measure. One was the scenario's own fault |
| a leader hands over if it connects to half the members or fewer, and another voter to more (ceb9d20) | 0 of 5,000 |

In the other four the leader had a two-way link with just one node. Better routes to such a leader were the wrong cure. It
counts only once half the members are silent or relayed and at least one is relayed, so a plain outage moves nothing.

## A firewall that passes UDP
Pings passed, so no relay was tried, and a wall between just two nodes cost one of them its programs. Now a stream that stands still
on two connections in a row, about 4 s, takes a relay. An empty frame every 2 s finds out when the wall has gone.

A wall round a whole machine still costs 15 s. Two ways to shorten that were dropped on paper.
- **Send everything as parcels.** Large map changes need TCP too. The node would keep its lease with a stale map, and nobody
  would complain of it.
- **Complain after 3 s.** That saves under half of the stall. But slow handshakes in a start-up storm look the same for
  that long, and a wrong expulsion kills programs.
