# Ten machines that could not reach everyone

## The problem
On 1,000 one-core machines, ten had no tunnel to some of their peers, four of them to about a quarter. No answer was wrong and no
healthy node was expelled, but neither storm finished in its 11 or 25 s, and some calls took 3 to 11 s.

The logs have 3,157 detours. Every one has one of the ten at an end, and 3,140 have a twin in the other direction, found separately.
Each had waited for the probes, which [I had just slowed](a-thousand-peers.md) five times at that size: 2.5 s before the first, 1.75 s of
silence, and rounds half a second apart. I had counted that as a small price, taking cuts for rare events. With a million pairs some are
always missing, and a storm with barriers waits for the slowest of them at every step, on a new home each time.

`keyspan-sim --nodes 1000 --packet-us 100 --spread --patchy 4` shows the same: its storm did not end in 60 s.

## Options
| | |
|---|---|
| probe as fast as a small cluster does | Not built: silence cannot tell a missing path from a slow peer, and mistaking the two had cost a storm 1,221 handshakes at one node |
| tell everyone, through the map, which nodes are hard to reach | Not built: it saves only the wait that is left below, once for each pair |
| move shards off such a node | Not built: its own programs would still need detours to every home |
| race a detour against the direct path | Built |

A slow peer answers in order. So if it answers a question that came through a third node, and not the direct ones that left earlier,
the path is at fault, and no long silence is needed to know it. When a first ping or a repeated parcel has had no reply for 150 ms, a
node asks again directly and through two *scouts*, chosen among peers that answered it lately. It takes a scout's path 20 ms after that
one answers. It sends none for a peer that the council suspects, doubles its wait each time, and starts at most 200 rounds a second.

## Results
| One run each | Before | After |
|---|---|---|
| 1,000 simulated nodes, four of them patchy: the storm, which takes 1.6 s with all paths | over 60 s | 4.1 s |
| the load after it, of 667,000 calls a second | | 664,000. The longest call took 0.76 s, and 2.0 s after a crash |
| 400 real nodes on one busy machine, four cut from a quarter: ten creation races | unfinished after 25 s | 12.8 s; the slowest answer took 0.45 s |
| all paths there but cold, 150 µs a packet: the storm | 96 s | 45 s |
| its handshakes: a median node, and the busiest | 0 and 2 | 207 and 1,601 |
| the most nodes suspected, and frozen | 0 and 0 | 1 and 1 |

The last two rows are the price: a path that is merely slow to open now gets a detour too, and detours use connections. A path that breaks
*after* it has worked still waits 0.9 s at 1,000 nodes for its parcel to time out. None of this has run on separate machines.

## What else limited the load
The recorder reached 127,000 `semop` a second of 400,000. The stalls explain little of that. If each detour held one process for 5 s,
that is a tenth of the 4,000 mixers' time, and the recorded calls of over 0.1 s account for 3% at most before the run's end.

The rest is that a mixer makes one call at a time. To keep its schedule it must make about 175 a second, so they must average under
5.7 ms. It also looks up each set and queue at its first use, which is not recorded, and with 15,000 objects and 40 s most uses are first
uses. The sampled calls averaged 5.2 to 7.6 ms, with a median of 3.2 to 3.9. Their number rose by 70% through the run, as lookups became rarer.

More processes would not have reached the target either. The median core was 37% idle at first and 30% at the end, and the agent took 13% of
it. It then passed 4,200 datagrams a second. At that
cost these machines would be full at about 1.4 times the final rate, well short of the target. That is an extrapolation.
