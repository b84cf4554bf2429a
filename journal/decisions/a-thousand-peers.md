# When every node talks to a thousand others

## The problem
The simulator's load at 1,000 nodes was light, and each node used few peers. The customer's is 667 calls a second from
each machine to every shard, so `--spread` now runs that, with a crash. At 100 µs a packet the cluster stopped within four
seconds. [The leader](stewards.md) was one cause. The other was receipts.

Two of 1,000 nodes exchange about one parcel a second each way. A receipt waited 120 ms for a piece to ride on, so most went
alone. The same times hurt where one node is slow: each caller sees a single stalled peer, and probes it ten times a second.

## What changed
Above 200 nodes, every time that governs receipts, time-outs and probes grows in proportion to the cluster: five times at 1,000.
The price is that a lost last parcel is sent again after 0.9 s, and a cut between two nodes is bridged five times later.
That second price was [too high](missing-paths.md). A loss inside a busy stream and a failover cost what they did, since no such time-out drives them.

Letting an answer stand for the receipt of its command would need no slower time-out. [parcels.md](parcels.md) says why that was
not built, and it would not calm the probes.

| 1,000 simulated nodes, one seed; both changes together | Before (`b12067d`) | After (`cb389bd`) |
|---|---|---|
| `--spread --packet-us 100`: calls a second, of 667,000 | 552,000, then 194,000, then none | 667,000 |
| pings and receipts for each piece | 0.68 | 0.14 |
| packets a second: a median node, and the leader | 5,500 and 15,200, in the first 2 s | 4,300 and 9,000 |
| the longest call when a head crashes | | 441 ms |
| `--packet-us 150 --cold-ms 3000 --start-s 30`, the storm: pings | 4.7 million | 1.3 million |
| handshakes of a median node, and of the busiest | 151 and 1,221 | 0 and 2 |
| most nodes suspected, and frozen | 2 and 4 | 0 and 0 |
| its length | 63 s | **96 s** |
| the crash after it: a median node's packets a second until repaired | 400 | 100 |
| the time until then | 2.2 s | **4.2 s** |

The last rows are the price on cold paths. The likely reason is that impatient links found relays whose paths were open.
At 200 µs the load is not held (`9d2a0ff`): the rate falls to 57% in 8 s, but only the dead node is suspected and none freezes.

## Meeting the tail early: a loss
A first call opens four paths in a row: a ping to the head and its answer, then the same from the tail. Having the caller ping the
tail at once (`d5be80c`) cut the cold storm from 97 s to 66. I checked only that case. On warm paths it took the same storm from 1.6 s
to 3.8, and was removed (`cb389bd`).

Processes that open the same keys in the same order do well only if they spread out over many keys. A tail that must meet each
caller releases them about as fast as the next head can meet them, so the first gets ahead. A tail that has met them already
releases them faster, the next key's creation queues behind them, and all 1,000 nodes cross each key together, in 0.3 s. Without
the early ping, 100 shared keys take 2.5 s.

## The two wrong expulsions
[strain.md](strain.md#the-115-expulsions) blamed the fence, or a leader that fell behind. Both guesses were wrong. Ending 1,000 jobs at
once on `2d78b89` gave two expulsions again, and this time the logs said that each warden had died, not that its timer had fired.

A thousand agents remove their jobs' cgroups under one kernel's lock, which is the likely reason that 179 nodes missed their renewals and
froze. A warden's write to `cgroup.freeze` then raced with its agent's `rmdir`. The warden expected ENODEV from a cgroup that is gone,
and exited on any other error. But a cgroup that goes while the write waits for the lock gives ENOENT: 104 times in 300 in a small
program that forces the race. One machine can meet this too, if a job ends just as the node freezes, and it kills every other job there.

With ENOENT accepted, 653 nodes froze in such an ending, at a load of 1,400, and none lost its programs. No test forces the race.

| Real nodes on one busy 32-core machine | Result |
|---|---|
| 1,000, a race of 2,000 processes (`d93a699`) | finished in 11 s; nobody suspected |
| 1,000, 6,000 processes, ended after 8 s (`d93a699`) | 16 suspected, none frozen or expelled |
| 1,000 under the history recorder at 0.1x (`a9f0d84`) | its processes had not all started after 45 s, on an overloaded machine |
| 300 under it at 0.05x, with a crash (`683c3f5`) | no violation; only the dead node suspected; writers stopped waiting for it after 3.3 s |
