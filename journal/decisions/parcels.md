# Parcels: calls in datagrams

## Problem
[packets.md](packets.md) found that packets limit a hot object on real machines, and that half of them carried
nothing. A head never answers its callers and a tail never hears from them, so TCP's acknowledgements cannot ride on
data. On 150 local nodes at a quarter of the customer's load, 35,000 calls a second cost 197,000 packets: 5.6 a call,
for three hops. A first call to each peer also paid for a TCP and a TLS handshake, and at 1,000 machines most calls
are first calls.

That entry set UDP aside because it "needs loss recovery and congestion control of its own, and gives up TLS". Each
of the three turned out smaller than it looked.

## Design
The links already number every byte and keep it until it is acknowledged, to survive broken connections. So a
small piece of a stream can go in a datagram, a *parcel*, and the next piece on the connection. The receiver keeps
what comes early.

| Question | Answer |
|---|---|
| What goes in parcels | Up to 5,360 bytes of calls at once, or 4,020 on the page lanes, while under 64 KB await a receipt. Never a relayed stream |
| A loss inside a stream | The next piece shows the gap. The receiver reports it, and the bytes come again in one round trip |
| The last parcel is lost | After 175 to 195 ms the sender repeats the stream's last bytes, with back-off |
| Receipts | They ride on any piece that goes the other way. Otherwise one is sent when a stream pauses for 120 ms, and at least every 400 ms |
| Congestion | A stream may lose four parcels a second. Past that it uses its connection until it is forgiven |
| A path that drops large datagrams | The peer answers pings while the stream stands still. After 2 s it uses its connection, until [padding](doctor-and-narrow-paths.md) gets through |
| Leases | Parcels have their own socket on the same port, chosen by a four-instruction socket filter, so a backlog of calls delays no renewal |

A time-out does not count as a loss. The usual cause is a slow peer, and 1,000 handshakes would make it slower.

## Keys
| Option | |
|---|---|
| The key that seals leases | No handshake, but whoever later gets the cluster key could read recorded messages. Users have forward secrecy today |
| Public keys in the cluster map | No handshake either, but it changes the council's log on disk |
| An X25519 key in every ping | Chosen. It replaces the random salt that each agent process already sent |

One ping and its answer give two agents a key of their own: one round trip, where TCP and TLS took two. The links
wait for that answer, not the transport, so the simulator runs the wait and its retries, and a restarted agent is
met again because it is a new node.

## Results
| quiet guest, 32 cores; medians of three runs, a second | TCP (`625ed89`) | parcels (`e1572a4`) | Valkey, one run |
|---|---|---|---|
| `semop`, 64 callers | 113,000 | 126,000 | 77,000 |
| messages, 64 callers | 51,000 | 63,000 | 45,000 |
| messages, 900 callers | 78,000 | 80,000 | 39,000 |

Eight busy nodes gain little, because their acknowledgements already rode on data. On 150 local nodes a call fell from 5.6
packets to 3.7. The rest of that story, on real machines, is in [funnels.md](funnels.md).

What is left with 64 callers of messages is flat. The wake signal takes 29% of an agent's time, sending 23%, and
receiving and `epoll` 9%. In user space, sealing takes 5%, System V's rules 4%, replication 4%, and cords, encoding and
allocation 3% each. Link-time optimisation made no difference that a busy guest could show, and was not taken.

With a second thread for the wake signals and compact integers (`a518267`), two runs on a quiet guest gave 161,000 and
172,000 `semop`, 75,000 and 83,000 messages, and 93,000 and 108,000 with 900 callers. Valkey, in one run, gave 86,000,
40,000 and 50,000. That is 1.9 to 2.2 times its rate, with each agent on up to two cores.

## 150 nodes on one machine still do not hold 1x
| quiet guest, one run of 4 s each | `semop` p50 / p99, from its scheduled moment | an agent's CPU |
|---|---|---|
| 0.25x, TCP (`625ed89`) | 1.4 / 9.1 ms | 10.5% |
| 0.25x, parcels (`a518267`) | 0.7 / 3.2 ms | 8.7% |
| 0.5x, TCP | 7.7 / 41 ms | 13.3% |
| 0.5x, parcels | 3.2 / 18 ms | 12.4% |
| 1x, parcels | falls behind, at 43,000 `semop` a second of 60,000 | 14.2% |

A third fewer packets saved only a sixth of the time, because a bare acknowledgement never woke an agent. At 0.25x the agents
wake 134,000 times a second for 13.5 cores: 100 µs a wake-up. In a profile taken while this benchmark opens its objects, 65%
of their time is the kernel's, led by waking another core (14%) and the switch of tasks (9%). The leading functions in user
space are the first to touch each cold structure: `malloc`, the peer's record, the member's, the cipher's.

A call needs four wake-ups of agents, so the next attempt was to share them: an agent that had just worked napped for
700 µs (`KS_NAP_US` in `e1572a4`). Asked for 0.7x on the busy guest, it reached 35,800 `semop` a second, against 29,500 in a later run
without. That is still short, and a call's p50 was 6 ms. An agent with a machine of its own would only lose by it, so it
was removed.

With 1% of all packets dropped and an MTU of 1,500, one run each on a busy guest:

| | TCP (`625ed89`) | parcels |
|---|---|---|
| 16 nodes at 0.02x: `semop` p99 / worst, from the call | 49 / 238 ms | 43 / 193 ms |
| packets a second in that run | 18,200 | 4,300 |
| 64 callers flat out, messages a second | 17,100 | 20,100 |
| the same, `semop` | 34,400 | 28,400 |

## Receipts: what was tried
| 150 nodes at 0.25x, busy guest; about 105,000 parcels a second | all packets | an agent's CPU |
|---|---|---|
| a receipt 100 ms after the first unreported parcel (`127ee88`) | 137,000 | 9.2% |
| a receipt when the stream pauses (shipped) | 131,000 | 9.1% |
| every receipt and time-out 3 s later (`KS_LAZY_MS` in `e1572a4`) | 112,000 | 8.6% |

The last row bounds what a cleverer scheme could save. The scheme in mind had the answer imply the receipts, and a
caller nudge the head and the tail when an answer is overdue. It was not built. The nodes that limit a cluster are
those with busy streams, and the pause rule already cuts their receipts to three a second for each peer. A nudge
cannot cross a cut, so a tail would find a cut half a second later. And every call that sleeps would cost nudges.

## What went wrong
- A gap was first reported at most once in 10 ms, and only when a parcel revealed it. At 1% loss, 64 callers then
  moved 12,700 messages a second, fewer than TCP, since the other gaps waited for the time-out.
- The first version pinged each stalled peer every 100 ms, as the links always had, and a random third node too. With
  1,000 peers whose first packets are slow, that is 20,000 packets a second. Probes now share a budget of about 1,000 a
  second, and 240 trials of a relay.
- A scenario that blocked a node's connections to make it unreachable failed, because its recall now arrived. It blocks
  parcels too, and random runs use both firewalls.

## Not measured
The gathering of small messages, which holds a busy stream for a quarter of the round trip and then sends only full
parcels, is off on loopback. Unit tests and the simulator exercise it, and it ran on the rented
machines, but never against a build without it.
