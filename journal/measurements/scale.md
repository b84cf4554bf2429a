# What each size showed

Each step found something that the one before could not.

| Step | Found | Where |
|---|---|---|
| 16 machines | The imaging job took 33 s for 2 s of computing a machine. A band under a lock cost 11 round trips, which loopback had hidden. | [tiles-under-a-lock.md](../decisions/tiles-under-a-lock.md) |
| 150 machines | One hot queue fills and never empties. | [packets.md](../decisions/packets.md), [crowds.md](../decisions/crowds.md) |
| 1,000 simulated nodes | Nothing, until packets were given a cost in processor time. Then the cluster never started. | [failure-detection.md](../decisions/failure-detection.md) |
| 400 real nodes on one machine | A storm of TLS handshakes that fed itself. The simulator has no TLS. | [transport.md](../decisions/transport.md) |
| 131 machines | Four hot pages shared one shard, which carried 9,900 visits a second. Spread out, they carried 27,400 on 126. | [lodging-pinned-pages.md](../decisions/lodging-pinned-pages.md) |
| 126 machines | With TCP's acknowledgements gone, the hottest head still received more packets than it could take. | [parcels.md](../decisions/parcels.md), [funnels.md](../decisions/funnels.md) |
| 1,000 simulated nodes, with slow first packets | Joins caused suspicions, which caused more. | [strain.md](../decisions/strain.md) |
| 1,000 simulated nodes under the customer's load | The leader starved, and most receipts travelled alone. | [stewards.md](../decisions/stewards.md), [a-thousand-peers.md](../decisions/a-thousand-peers.md) |
| 1,000 machines | One in a hundred could not reach everyone, and every pair found that out slowly. | [missing-paths.md](../decisions/missing-paths.md) |

Reading was the expected trouble at 150 machines, and was none: every machine read at its link's rate, because
extents are spread by hash and each reader has many shards in flight.

## The way to 1x
| Code | Machines | Messages a second, of 40,000 | Runs with no call dropped |
|---|---|---|---|
| calls over TCP (0e33d12 and before) | 150 | 22,500 to 25,600 | 0 of 4 |
| parcels, and new senders pass blocked ones (5f81180) | 126 | 37,600 to 37,800 | 1 of 2; a run at 0.8x dropped 25 |
| six funnels (7d4569d) | 126 | 38,000 to 40,000 | 1 of 2 |
| four funnels and compact integers (12301e9) | 144 | 39,800 to 40,000 | 3 of 3, one of them for 5 minutes |
| the same, and a quarter of the room for sleepers (d8bb6bd) | 150 | 39,900 | 0 of 1, for 5 minutes: 10,213 calls of 30 million |

The rate is divided by the time until the slowest process ends, so a short run reads low when one is a second late.

I expected parcels alone to be enough, since they halve the packets. But receiving costs these machines twice what
sending does, and the packets that parcels removed from the head were the acknowledgements that it sent.

The last run differs from the earlier failures: no `msgsnd` took over 79 ms, so no queue stayed full, yet some process
ended 24 s behind. A process has 9 ms for each event and needs about 4, so a machine whose calls take twice the usual
time falls behind for good. One slow machine would explain it. Figures for each machine were not kept, so that is a guess.

## Where the imaging job loses a quarter
| Seconds; 3,600 shots of 4,096 receivers | 10 machines (3f67cd8) | a fifteenth of that | 150 (ccce84d) |
|---|---|---|---|
| first pass | 858 | 57 | 65 |
| updating the model | 35 | 2 | 27 |
| second pass | 906 | 60 | 68 |

With 126 machines the efficiency was 83%, and with 150 it was 74%. Of the 41 s lost, 25 are in the update. It
computes almost nothing, and the master makes one `msgrcv` and one `msgsnd` for each shot, one after the other: 7,200
calls at 3.7 ms. An idle call takes 2.5 ms. The rest is probably the master's `msgsnd` waiting until the workers on its
machine have saved their pages; a master on a machine of its own was not tried. No call can be confirmed on two machines in
under one round trip, so even then the update would take 13 s or more.

The passes lose 16 s. In their middle, 900 shots take 14 s, which is the ideal rate. The loss is at their ends: a worker has
only four shots, so cores stand idle while the last ones finish. More shots would shorten that and lengthen the update.
By arithmetic, 90% needs a job about nine times as long, with three times the shots. On 10 machines that takes over four
hours, and it was not run.

## 1,247 violations that were clocks
The history on 144 machines failed with the usual allowance of 50 ms for clocks: receives ended before their sends began.
The clocks, measured two minutes later, were from 20 ms behind to 67 ms ahead. Widening the allowance would have hidden
real staleness of that size, so the checker now subtracts measured offsets. With them the history passes at 14 ms, the bound
that the measurement supports, and down to 6.

## The run on 1,000 machines
The machines could be kept for about eight minutes, and I lost three of them. `keyspan-enter` had begun to need libZydis, which
the machines lacked, and it does not get `LD_LIBRARY_PATH`. My rehearsal in namespaces shared the build machine's libraries, so it
passed, and the script that waited for a node to serve threw the error away. The agents had been up for all that time.

So the creation race got 25 s where it should have had 70, and there was no second, lighter load for clean failover times.
The open storm got 20 s, but its first node was still auditing for nine of them.
Neither storm prints anything until it ends, so nothing says how far they got. The run was also one commit too early: it
still had [the early ping](../decisions/a-thousand-peers.md#meeting-the-tail-early-a-loss), which slows shared keys on warm paths. I cannot
divide the storms' failure between that and the missing paths. The only exclusive creates that were checked are the
recorder's, about 1,500 from four machines.

I expected the leader or the handshakes to fail first. The leader used at most a third of a core, and nobody was wrongly expelled.
The clocks were up to 169 ms apart, and drifted by up to 9.5 ms in five minutes. The checker used the mean of two offsets.

## What is open
- The fixes for missing paths, and for [the stall while a segment is freed](../decisions/freeing-large-segments.md), have not run on separate machines.
- No creation storm had finished on 1,000 machines. [A later run](1000-machines.md) did.
