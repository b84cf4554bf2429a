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

## A leader that falls behind
The table counts only the quiet state. On small rented machines a packet costs about 60 µs of processor time, so
the simulator was made to charge that (`--nodes 1000 --packet-us 60 --council`, with room for 16,384 waiting datagrams).
**A thousand nodes then never started**, in 6 seeds of 6, and 600 took 16 s. Every remedy for a lost packet made more
work for a leader that was merely slow: an unanswered node asked again every 150 ms, then also through every voter,
each of whom passed its copy on and so doubled the answers, and a late renewal drew a probe, which drew a renewal.

| Above 64 nodes | 1,000 nodes start in | Packets at the leader | At 100 µs a packet |
|---|---|---|---|
| as it was | never | | |
| retries no faster than renewals; one go-between at a time; an eighth of the nodes probed at once; admissions in batches | 3.3 to 4.2 s | 13,000 to 43,000 | never starts |
| also no probe for a late renewal, and applicants that slow down | 4.3 s | 44,000 | never starts |
| also no relay for an applicant's first 3 s, and 50 relays a second a node | 3.2 s | 13,500 | 3.3 s |

The second row is six seeds and the others one; the nodes themselves start over 2 s. The third row was a guess and
gained nothing by itself. Counting the leader's packets by kind then showed that most were relayed copies. At 140 µs
the start still failed; [strain.md](strain.md) goes on from there.

The quiet load is unchanged: 4,200 packets a second at 1,000 nodes, a quarter of such a core, and the 1% target at 150
nodes is still missed. Longer gaps between renewals would save a third at most, out of the time that a node has to
ride out a cut. Gathering renewals up a tree would remove the load, but would make each lease depend on a third node.
Neither was built then; [stewards.md](stewards.md) has the tree.

## Wrong guesses
- The margin after a lease was a fixed 250 ms, though the lease may be set to ten minutes. With a stalled warden and
  clocks 500 ppm fast or slow, 16 runs in 100 expelled a node whose programs still ran. It now grows by lease / 500.
- At first a node that had lost only its path to the leader was expelled, though it reached everyone else. Now its
  unanswered renewals also go to the voters, who pass them on, and replies return the same way.
- That fallback first started when the node had heard nothing from the leader. In a one-way cut it hears the
  leader's probes all the time. It now starts when a renewal has gone unanswered.
- The simulator then stranded a node whose known voters had all been replaced, so it also tries a random member.
- A draining node that was expelled left the map at once, with pages still to hand back. It is now admitted again,
  and leaves only on its own word.
