# Suspecting in 250 ms without loading the leader

## The problem
A crash must be noticed in about 250 ms, among 1,000 nodes, with idle agents under 1% of a core.

## Options (the rates are arithmetic; only the last was built)
| | messages a second at the leader, 1,000 nodes | weakness |
|---|---|---|
| every node renews its lease every 70 ms | 14,000 in | the leader's load |
| chain partners watch each other | 2,000 in | a node beats to 4 or more partners, and one bad link accuses a healthy node |
| a ring of watchers, and the leader checks | 2,000 in | two steps |

Each node beats to the next unsuspected member every 50 ms and renews every 500 ms. A watcher reports 150 ms of
silence, and the leader then probes for 75 ms. Since the leader checks, one watcher is enough and a wrong report
costs one probe. A leader that suspects a node probes that node's ward at once.

Time-outs run on a clock that advances at most 60 ms between two events, so a stalled node blames nobody. That clock
is never fast, so the leader can count leases on it too. A renewal counts only if it echoes a recent stamp of the
leader's. Without that, a node that can send but not hear would stay frozen and hold its lease for ever. The same
echo proves that a new agent at an address came after the old one, however late a datagram is.

## Measured
Local clusters on a shared 32-core machine at a load of 24 to 38. Seconds from the start of `keyspan drill crash`
until another node's status shows the change, with no programs running.

| nodes | victim | runs | suspected | holds no shard | expelled |
|---|---|---|---|---|---|
| 8 | other | 4 | 0.23–0.30 | 0.24–0.33 | 2.89–3.08 |
| 8 | leader | 4 | 0.43–0.50 | 0.47–0.54 | 3.59–3.66 |
| 150 | other | 2 | 0.25–0.29 | 0.40–0.41 | 2.87–3.10 |
| 150 | leader | 2 | 0.56–0.65 | 0.66–0.75 | 3.58–3.64 |

No other node was suspected. An idle agent took 0.35% of a core at both sizes. The leader took 0.7% at 8 nodes and
2.9% at 150, so it misses the 1% target there.

## Wrong guesses
- At first a node that had lost only its path to the leader was expelled, though it reached everyone else. Now its
  unanswered renewals also go to the voters, who pass them on, and replies return the same way.
- That fallback first started when the node had heard nothing from the leader. In a one-way cut it hears the
  leader's probes all the time. It now starts when a renewal has gone unanswered.
- The simulator then stranded a node whose known voters had all been replaced, so it also tries a random member.
- A draining node that was expelled left the map at once, with pages still to hand back. It is now admitted again,
  and leaves only on its own word.
