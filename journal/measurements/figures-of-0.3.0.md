# The figures of 0.3.0

This is what the manual of 0.3.0 reported, with the targets that the project had set itself and the commit behind each run. The current
figures are in [the manual](../../docs/performance.md). The single runs, the plots, and `bench/suite`, which took them, are in commit b9a868f.

## On one machine

These figures are from 8 nodes with default settings on one machine: an idle KVM guest with 32 AMD EPYC cores, 125 GB
and Linux 6.18. Each section names its commit. Unless it says otherwise, a figure is the median of three runs, with the
worst in brackets. `baseline` is the tag of the first complete version. The peer is Valkey 9.1 with one replica a
primary and `WAIT`. Every answer is checked. [bench/README.md](../../bench/README.md) gives the method. [The runs at size](#on-separate-machines-and-at-size) have the figures for separate machines.

Such guests differ by up to 2x, so each ratio comes from runs taken in turn on one guest. The host had other tenants.
The guest waited longer for its cores in Keyspan's rounds than in `baseline`'s, and far longer in the third round of
`3d6bb5a`. No run was left out.

### The imaging job

| `bench/suite job`, `9606758` | Keyspan | Bare kernel | Ratio in each pair | Target | | To `baseline` |
|---|---|---|---|---|---|---|
| 32 workers, 1 GB model | 41.4 s (43.8) | 37.4 s (37.7) | 1.16x, 1.16x, 1.11x | 1.15x | **missed** in two pairs of three | 1.00x |

The ratio of the medians is 1.11x, but the host slowed the second and third rounds.
[Time to an image](time-to-an-image.md) has the profile and the attempts.

Saving pages before a release, the default, may cost the job 10% at most. A job of 4 s took 0.99x (1.04x) as long with it
as without, at `1599c81` (`bench/failover-save-policy imaging`). On an overloaded guest, two pairs gave 1.17x.

### Semaphores and messages

| `bench/suite latency`, `3d6bb5a`, µs | Keyspan | Valkey | Ratio | Target | | To `baseline` |
|---|---|---|---|---|---|---|
| `semop` with a remote home, p50 | 50 (59) | 251 | 0.20x | 0.5x | met | 0.18x |
| p99 | 129 (136) | 375 | 0.34x | 0.5x | met | 0.27x |
| `msgsnd` with a remote home, p50 | 58 (68) | 210 | 0.28x | 0.5x | met | 0.20x |
| p99 | 143 (157) | 332 | 0.43x | 0.5x | met | 0.28x |
| `msgsnd` to a blocked `msgrcv`, p50 | 477 (483) | 112 | 4.3x | 1x | **missed** | 0.71x |

Valkey hands over a message that is on one machine only. Made to replicate it first, it takes 287 µs
(`bench/suite safe-peer`). `baseline` cannot report its homes, so about a quarter of its objects had a copy on the
caller's node.

| `bench/suite throughput`, `3d6bb5a`, a second | Keyspan | Valkey | Ratio | Target | | To `baseline` |
|---|---|---|---|---|---|---|
| `semop`, 64 processes | 133,000 (125,000) | 76,000 | 1.74x | 2x | **missed** | 1.4x |
| 900 processes | 201,000 (199,000) | 82,000 | 2.4x | 2x | met | 0.94x |
| messages, 64 processes | 69,000 (57,000) | 40,000 | 1.74x | 2x | **missed** | 1.4x |
| 900 processes | 94,000 (88,000) | 40,000 | 2.3x | 2x | met | 1.3x |
| one hot set, 64 processes | 104,000 (92,000) | 23,000 | 4.5x | 2x | met | 1.2x |
| one hot queue, 64 processes | 47,000 (47,000) | 14,000 | 3.4x | 2x | met | 1.2x |

Valkey has 16 primaries in the first four rows, and one wherever there is one caller or one object.
[Waking cold cores](../decisions/waking-cold-cores.md) has the profiles and attempts behind the three misses.

Timed in turn with `2d78b89`, `321079f` had 0.90x to 0.93x its `semop` throughput in the three rows, with ranges that
overlap. [A profile](../decisions/waking-cold-cores.md#after-inquiries) explains a third of that at most. Latency was no worse, and message throughput was 0.92x to 1.00x.

### Pages

| `bench/suite memory`, `9606758` | Keyspan | Target | | To `baseline` |
|---|---|---|---|---|
| first fill of 4 GB, GB/s | 1.37 (1.33) | 1 | met | 2.4x |
| first read, by 7 nodes at once, GB/s a node | 1.07 (1.06) | 1 | met | 2.1x |
| the same in strided slabs | 0.97 (0.96) | 1 | **missed** | 3.2x |
| rewrite while all hold copies | 1.60 (1.56) | 1 | met | 2.3x |
| random miss, p50 | 149 µs (167): 1.7 TCP round trips of 89 µs | 2.5 | met | 0.55x |
| reading touched pages, GB/s | 13.1 (12.3): 1.04x the bare kernel, 0.97x to 1.12x | 0.98x | met, in five pairs of nine | not measured |
| writing them | 13.0 (11.7): 0.94x, 0.87x to 1.14x | 0.98x | **missed** in five pairs of nine | not measured |

The last two rows give the median and range of the ratios in nine pairs, a spread too wide to resolve 2%.
[Page bandwidth](page-bandwidth.md) has the profiles and attempts for strided reads, and
[saving quiet pages](../decisions/saving-quiet-pages.md#the-second-sweeps-faults) those for the writes, whose 2 s include
one-off minor faults. [Hot pages](#hot-pages) has the figures for pages that many nodes write.

### Load and storms

1x is 60,000 `semop` and 40,000 messages a second, from 900 processes on 150 nodes, for 3 s. This table gives the worse
of **two** runs. `baseline` was not measured at 150 nodes.

| `bench/suite load`, `3d6bb5a` | `semop`/s | `semop` p50, ms | p99 of `semop`, `msgsnd`, `msgrcv`, ms | Valkey's `semop` p99 | An agent's CPU: mean, busiest |
|---|---|---|---|---|---|
| 0.25x | 14,700 | 0.85 | 3.9, 4.2, 2.9 | 3.0 | 9.3%, 28% |
| 0.5x | 29,600 | 5.4 | 26, 27, 19 | 2.2 | 13%, 28% |
| 1x | 37,900 | falls behind | | falls behind, at 39,400/s | 14%, 34% |

Holding 1x with a p99 under 1 ms is **missed**: 0.5x is the highest multiple held, and none had that p99. So is an
agent's 15% of a core at 1x, since it takes 14% for two thirds of that load. The profiles and attempts are in
[what a call costs](cost-of-a-call.md) and [parcels](../decisions/parcels.md).

| `bench/suite idle storms`, `3d6bb5a` | Keyspan | Target | | To `baseline` |
|---|---|---|---|---|
| an idle agent of 150, mean | 0.39% of a core (0.41%) | 1% | met | |
| the busiest | 1.4% (1.5%) | 1% | **missed** | |
| the largest one's memory | 23 MB (23) | 50 MB | met | |
| 900 exclusive creates of one key | one winner, in 17 ms (18) | 100 ms | met | 1.04x |
| 900 processes each open 2,300 objects | 8.6 s (21.5) | 10 s | met, but for the third round | 0.57x |

[Lease relays](../decisions/stewards.md#the-idle-leader-of-150) has the profile and attempts for the busiest idle agent, the
council's leader.

### Other costs

The target is that no cost grows faster than its work, and every row meets it. `ipcs` only just does.

| `bench/suite features`, `9606758` | Smaller | Larger | Bare kernel, larger |
|---|---|---|---|
| attach and detach, 0.4 and 4 GB | 1.1 ms (1.1) | 1.0 ms (1.0) | 0.007 ms |
| `fork` and `wait` with that attached | 24 ms (25) | 149 ms (151) | 0.4 ms |
| `GETALL`, 3,200 and 32,000 semaphores | 135 µs (259) | 266 µs (287) | 40 µs |
| typed `msgrcv`, 1,600 and 16,000 deep | 46 µs (49) | 44 µs (44) | 104 µs |
| waking 90 and 900 sleepers | 2.3 ms (2.4) | 15 ms (16) | 9.4 ms |
| `ipcs`, 3,000 and 30,000 sets | 0.24 s (0.26) | 2.2 s (2.6) | 0.28 s |

- Waking 900 sleepers takes 0.95x `baseline`'s time. `baseline` was not measured on the other rows.
- `keyspan run -- true` takes 9.9 ms (11.8), 1.3x `baseline`'s time.
- A static program with one thread takes 54 µs (72) for a `semop`, against 64 (69) when linked dynamically. Its
  `getppid` takes 11 µs (12) against 0.3. `baseline` cannot run it.
  [Tracing static programs](../decisions/tracing-static-programs.md) has the costs of threads and of `read`.
- A segment of 1 GB in page caches of 256 MB fills at 1.10 GB/s (1.09), reads at 0.85 (0.79), reads in strides at
  0.37 (0.29) and rewrites at 0.90 (0.88).

### After a silent crash

These are the worst of 9 crashes of each kind, with the median in brackets, at 1x load a node. The history checker
passed all 18. `baseline` was not measured.

| `bench/failover crash`, `3d6bb5a` | A member | Target | The council's leader | Target | |
|---|---|---|---|---|---|
| calls whose home or tail died resume, ms | 317 (251) | 500 | 522 (475) | 1,000 | met |
| page misses resume | 326 (260) | 1,000 | 526 (479) | 1,000 | met |
| its `SEM_UNDO` is applied | 3,275 (2,989) | 3,500 | 3,657 (3,611) | 4,000 | met |
| writers stop waiting for its copies | 3,274 (2,985) | 3,500 | 3,654 (3,609) | 4,000 | met |
| other calls' p99 in the first second, times the usual 0.9 ms | 3.9 (3.0) | 2 | 4.0 (2.9) | 2 | **missed** |
| other callers that stalled 150 ms | 0 | 0 | 0 | 0 | met |

The last two rows time calls that release nothing, on sets of which the dead machine held nothing. A releasing `semop` or
a `msgsnd` does stall until the failover, on any node that has an unsaved page whose shard was on the dead machine.
[The guarantees](../../docs/guarantees.md) list the other calls that wait. In the third round the usual p99 was up to 11 ms.

Every shard has its copies again within 794 ms. Repair runs at 784 MB/s at worst, 37% of one loopback TCP stream in the
same round, so the target of half is **missed**. That was the third round; the worst of the other 12 crashes was 52%.
[Measuring a failover](failover-times.md) covers both misses.

On a guest with other work, no node was wrongly expelled by 20 cuts of 1 s (`bench/failover cuts`, `d8bb6bd`), or in
10 minutes on 4 saturated cores (`bench/failover busy`, **last run on `596f40d`**).

## On separate machines, and at size

These runs used rented virtual machines (Linux 7.3; up to 150 machines, 2 AMD EPYC cores and 8 GB each) whose traffic goes
through tunnels on their own cores. Processors can differ by 2x between them, and a busy one stalls for 10 to 20 ms. Each figure is one run.

| Raw network, all 150 machines at once | Median machine | Range |
|---|---|---|
| TCP round trip, p50 | 1.75 ms | 1.0 to 3.1 |
| its p99 | 3.6 ms | 2.1 to 6.1 |
| one TCP stream | 76 MB/s | 38 to 249 |

Multiples for 150 machines are of 1.75 ms and 76 MB/s.

### 150 machines, 900 processes

The first four rows are from commit ccce84d and the rest from d8bb6bd, which has the same product code. The runs on 10
machines are from 3f67cd8.

| | Target | Measured | |
|---|---|---|---|
| imaging job, 4 GB model | identical image | the same as on 10 machines; 188 s, of which 26 s is the first load | met |
| its parallel efficiency, without that load | 90% | 74%: 161 s against 1,800 s on 10 | **missed** |
| all read 4 GB; the slowest reader | 80% of the link | 75 MB/s, or 99%, in order; 54 MB/s, or 71%, in strides | met in order |
| that against 10 machines | 1.5x the time | 1.7x. Those 10 had faster links, of about 180 MB/s | **missed** |
| 900 exclusive creates of one key | one winner | one; all answered in 25 ms | met |
| 900 processes each open 2,300 objects | nobody expelled | nobody, and nobody suspected; 26 s | met |

A shorter imaging job (1,800 shots of 256 receivers) gives the bare kernel's image on 10 and 131 machines, at 3f67cd8.
The long one was not run on the bare kernel. [The journal](scale.md) accounts for its lost quarter.

#### The customer's load

1x is 60,000 `semop` and 40,000 messages a second, with Zipf traffic. Times are from each call's scheduled moment, in
round trips. The targets are 2 at p50 and 5 at p99.

| Run | Calls never begun | `semop` p50, p99 | `msgsnd` p50, p99 | Their p99 from the call | Longest delay |
|---|---|---|---|---|---|
| 1x for 5 minutes, 150 machines | 0.03% | 1.7, 110 | 2.0, 108 | 6.3, 8.0 | 24 s |
| 1x for 5 minutes, 144 machines, 12301e9 | none | 1.6, 9.6 | 1.8, 11 | 4.9, 6.0 | 1.1 s |
| 1x for 24 s, beside hot pages for part of it | 6% | 1,200, 3,500 | 1,200, 3,500 | 5.8, 144 | 11 s |
| 1.25x for 15 s, 126 machines, 7d4569d | 7% | 510, 2,300 | 520, 2,300 | 7.2, 168 | 6.8 s |

So **1x is the highest multiple held, and only just**: it was held in one long run of two. The p50 target is met in both,
and the p99 target is **missed**. A bare UDP round trip beside those two runs had a p99 of 3.7 and 2.6.

The limit is the hottest queue, which gets a sixth of all messages and has room for 64. It fills when its calls take
10 ms, as they do when its head or tail runs short of processor time. [Hot pages](#hot-pages) has the stalls of hot pages.

    keyspand --council HOST1,HOST2,HOST3,HOST4,HOST5 --key FILE --data DIR --domain RACK    # on every machine
    keyspan run -- sysv-bench mix --node $I --nodes 150 --processes 900 --seconds 300       # also create-race, open-storm
    keyspan run -- sysv-bench pages --node $I --nodes 150 --processes 150 --megabytes 4096
    keyspan run -- imaging worker --model-mb 4096 --shots 3600 --receivers 4096 --width 8192 --fork 6

#### Faults

The [history recorder](../../tests/history/README.md#on-separate-machines) ran with `--workers 9 --sleepers 3 --load 1`, and
averaged 55,000 `semop` and 37,000 messages a second through the faults. One machine lost power while it held a SEM_UNDO
lock for which 223 processes waited. Then the council's leader did. Then one failure domain of 20 machines was cut off
for 10 s. **The checker found no violation** in 606,652 records, allowing 14 ms for clocks after their measured offsets.

| Seconds from the fault until | The holder | Target | The leader | Target | 20 cut off |
|---|---|---|---|---|---|
| calls that need no lock or page of a victim's resume | 0.28 | 0.5 | 0.45 | 1 | 0.64 |
| the victim's locks and copies of pages are free | 3.2 | 3.5 | 3.6 | 4 | 4.0 |

The cut took up to 1.5 s to reach every machine. Its 0.64 is the longest call, and its 4.0 counts from its start. All 223
sleepers had had the lock in turn after 4.8 s. Three pages gave SIGBUS, and two came back when the cut healed. Nobody else
was suspected. The same faults gave no violation on 131 machines at 3f67cd8, or on 144 at f7ba9d4.

### 1,000 machines, 7,000 processes

One run of commit a02135e, with default settings, on machines of one core and 4 GB. The five voters had four cores. A UDP
round trip took 2.15 ms at p50 and 4.4 at p99 on the median machine; bandwidth was not measured. This network opens a
tunnel at its first use, so each machine sent every other a datagram each 20 s until the load had begun. **Ten machines
had no path to some of their peers**, four of them to about a quarter.

| | Measured | |
|---|---|---|
| start-up | the agents started within 5.3 s, and all were admitted 1.5 s after the council was founded | met |
| 6,000 processes race to create a key, ten times | unfinished after 25 s | **missed** |
| they each open 20 objects | unfinished when stopped, about 11 s after the last of them started | **missed** |
| 1x a machine for 40 s: 400,000 `semop` and 267,000 messages a second | 127,000 and 84,000 | **missed** |
| its locking `semop` and `msgsnd`, p50 | 1.5 and 1.7 round trips; some calls stalled for up to 11 s | |
| a machine loses power holding a lock for which 499 processes wait | suspected after 0.4 s and expelled after 3.0; the last sleeper had the lock after 16 s | |
| wrong expulsions | none; two nodes were suspected for under 0.2 s | met |
| the history checker | **no violation** in 262,174 records, allowing 14 ms for clocks after their measured offsets | met |
| the median agent under that load | 13% of a core and 26 MB; the largest took 31% and 47 MB | |

Each pair of nodes that lacked a path waited about 5 s for a detour, and that commit also made processes cross shared keys
in step. Both are fixed, but **the fixes have not run on separate machines**. The load was limited by calls that average
5 to 8 ms, where each process needs 5.7, and these cores would be full well short of it.
[The journal](../decisions/missing-paths.md) has the analysis.

    keyspan run -- history-record run --node $I --nodes 1000 --load 6.7 --sets 13000 --queues 2000 --sample 200 \
        --shares 256 --holders 7 --sleepers 1 --seconds 40

| With the fixes, one run each | Result |
|---|---|
| 1,000 nodes in the [simulator](../../src/sim/README.md), 100 µs a packet, four of them with no path to a quarter | The storm takes 4.1 s, and 1.6 with all paths. The load runs at 664,000 calls a second of 667,000, and the longest call takes 0.76 s. |
| 400 real nodes on one busy 32-core machine, cut in the same way | Ten creation races take 12.8 s. The slowest answer takes 0.45 s. |

    build/bin/keyspan-sim --nodes 1000 --packet-us 100 --spread --patchy 4

## Hot pages

### Figures on one machine

Each figure is the median of three runs, with the worst in brackets. *Old* is commit 3f67cd8, which could only move or
pin a page.

#### With 1 ms between accesses

32 nodes on a quiet 32-core AMD EPYC virtual machine; *new* is 393d625. Runs last 1.2 s, after 0.5 s of warm-up. Stalls
are in milliseconds. The last two columns divide a bystander's p99 by its usual one.

| Pattern | | Read p99 | Worst read | Write p99 | Worst in the warm-up | Least fair share | Moves a page a second | Other misses | `semop` |
|---|---|---|---|---|---|---|---|---|---|
| *target* | | *2* | *20* | *5* | | *0.5* | *200* | *1.2* | *1.2* |
| counters | old | 1.17 (1.24) | 3.4 (4.2) | 1.19 (1.24) | 95 (114) | 0.98 (0.98) | 3 (3) | 1.32 (1.46) | 1.08 (1.21) |
| | new | 1.07 (1.08) | 2.4 (2.5) | 1.06 (1.07) | 11 (12) | 0.99 (0.99) | 2 (2) | 1.39 (1.39) | 1.09 (1.27) |
| tickets | old | 1.19 (1.20) | 1.8 (4.4) | 1.18 (1.20) | 90 (138) | 0.99 (0.99) | 3 (3) | 1.23 (1.46) | 0.95 (1.10) |
| | new | 1.08 (1.11) | 2.1 (3.0) | 1.09 (1.13) | 7 (7) | 0.99 (0.98) | 2 (2) | 1.33 (1.42) | 1.13 (1.36) |
| spin lock | old | 1.34 (1.56) | 3.9 (4.4) | 1.34 (1.56) | 74 (82) | 0.98 (0.97) | 3 (4) | 1.61 (1.62) | 1.04 (1.17) |
| | new | 1.07 (1.13) | 1.8 (2.1) | 1.09 (1.12) | 10 (10) | 0.99 (0.98) | 2 (2) | 1.51 (1.54) | 1.15 (1.27) |
| status table | old | 1.21 (1.29) | 5.0 (5.3) | 1.26 (1.31) | 79 (85) | 0.97 (0.97) | 4 (4) | 1.37 (1.56) | 1.11 (1.24) |
| | new | 1.13 (1.18) | 2.9 (5.1) | 1.12 (1.16) | 11 (12) | 0.99 (0.98) | 2 (2) | 1.34 (1.63) | 1.04 (1.36) |
| seqlock | old | 1.25 (1.43) | 5.6 (6.3) | 1.25 (1.41) | 89 (104) | 0.99 (0.97) | 4 (4) | 1.32 (1.44) | 1.36 (1.47) |
| | new | 1.06 (1.14) | 3.2 (3.7) | 1.10 (1.16) | 14 (15) | 0.99 (0.98) | 2 (2) | 1.24 (1.48) | 1.24 (1.26) |
| sums | old | 1.26 (1.29) | 10.6 (12.0) | 9.50 (9.96) | 70 (79) | 0.84 (0.81) | 185 (208) | 1.46 (1.69) | 0.83 (1.03) |
| | new | 1.14 (1.24) | 1.5 (1.8) | 1.16 (1.16) | 11 (12) | 0.87 (0.84) | 320 (324) | 1.31 (1.60) | 1.20 (1.33) |

| Tickets | Read p99 on 8 nodes | On 64 | Growth (target: 2x) | Least fair share on 64 | Accesses a second on 64 |
|---|---|---|---|---|---|
| old | 1.06 (1.10) | 2.54 (2.79) | 2.4x | 0.73 (0.72) | 25,200 (24,400) |
| new | 0.86 (0.97) | 2.15 (2.23) | 2.5x | 0.95 (0.94) | 28,700 (28,000) |

The targets for stalls and fairness are met in every run. These are missed:

- growth from 8 to 64 nodes;
- misses on other pages, in every pattern, and `semop` beside the seqlock, or beside any pattern in its worst run;
- moves for sums. Each write is one move, and there are 2,600 accesses a second where the old code made 1,700.

These figures need cores that wake promptly. A guest with a busy host gave a p99 of 6.5 ms on 64 nodes, at 03dd677, and
beside other work on the same cores 32 nodes gave 1.6 to 11 ms. The new code used a quarter more processor time over
these runs.

The designs without pinning miss the targets. These are single runs of 1.5 s of tickets on 32 nodes, at 7fe28ec:

| Design | Read p99 | Worst read | Write p99 | Least fair share | Moves a page a second |
|---|---|---|---|---|---|
| plain: no hold | 27 | 45 | 33 | 0.90 | 553 |
| hold window only | 12 | 21 | 14 | 0.94 | 577 |

#### Flat out

32 nodes on a like machine that had other work; *new* is 893c078. Runs last 1 s. Rates are in thousands of accesses a
second. *Plain* is the old commit with no hold and no pinning.

| Pattern | Plain | Old | New | New over plain (target: 10) | New: worst read, ms | New: least fair share |
|---|---|---|---|---|---|---|
| counters | 7.1 (5.6) | 28 (26) | 3,190 (3,100) | 450 | 60 (63) | 0.56 (0.43) |
| tickets | 5.8 (5.4) | 23 (16) | 3,060 (2,220) | 530 | 60 (65) | 0.51 (0.35) |
| spin lock | 2.5 (1.7) | 27 (26) | 2,580 (1,800) | 1,040 | 70 (78) | 0.46 (0.43) |
| status table | 6.8 (6.6) | 25 (20) | 2,530 (1,690) | 370 | 68 (70) | 0.49 (0.39) |
| seqlock | 12.7 (9.2) | 31 (31) | 1,450 (1,350) | 110 | 40 (45) | 0.46 (0.35) |
| sums | 2.3 (2.2) | 2.1 (2.0) | 2.8 (2.2) | 1.2: missed | 5.7 (6.5) | 0.80 (0.79) |
| tickets, 1,000 in a row on a page | | 1,830 (1,750) | 1,600 (1,400) | | 44 (47) | 0.79 (0.71) |
| tickets, 20 µs of work between | | 26 (22) | 24 (24) | | 7.8 (15) | 0.68 (0.66) |

Turns buy this rate with stalls: a thread waits for a round of all the others, where the old worst read was 6 to 16 ms.
As they begin, one access can stall for 0.3 s. Sums are bound by the hand-over of their semaphores.

### Figures on separate machines

One run of 3 or 4 s each, with 1 ms between accesses, on the two-core machines above. Stalls are in raw
TCP round trips of 1.75 ms. The rows for 16 machines are from before lodging, turns and passing on.

| Machines, commit | Pattern | Read p50 | Read p99 | Worst read | Write p99 | Least fair share | Accesses a second |
|---|---|---|---|---|---|---|---|
| 16, 3f67cd8 | counters | 1.6 | 3.1 | 7.5 | 3.1 | 0.8 | 4,000 |
| | tickets | 1.3 | 3.2 | 7.6 | 3.3 | 0.8 | 4,600 |
| | spin lock | 1.5 | 3.1 | 5.6 | 2.9 | 0.8 | 4,200 |
| | status table | 1.4 | 3.0 | 9.4 | 2.9 | 0.8 | 4,600 |
| | seqlock | 1.6 | 3.1 | 5.5 | 3.1 | 0.8 | 4,100 |
| | sums | 1.6 | 3.1 | 3.9 | 9.7 | 0.8 | 330 |
| 126, 5f81180 | tickets | 1.8 | 8.3 | 17 | 8.3 | 0.72 | 27,400 |
| 150, d8bb6bd, beside 1x load | tickets | 2.0 | 17 | 25 | 16 | 0.49 | 24,600 |
| 144, f7ba9d4, beside 1x load | sums | 2.3 | 15 | 16 | 20 | 0.75 | 330 |

On 16 machines an idle `semop` had a p99 of 3.1 to 3.5. Bystanders' p99 was at most 1.02 times its usual value, except
for `semop` in the last row, at 1.4. The cluster did not hold 1x load in the last two runs, and nobody was suspected.

### Measuring

    bench/hot-designs counters tickets spin-lock table seqlock sums --designs default --seconds 1.2 --repeats 3
    bench/hot-designs tickets --designs default --nodes 64 --seconds 1.2 --repeats 3
    bench/hot-designs tickets-flat tickets-burst tickets-20us --designs plain default --seconds 1 --repeats 3

Each node runs one process, which picks one of four adjacent pages at random for each access and checks every answer.
The 1 ms between accesses is a sleep, since the nodes share their cores; `sysv-bench --busy` spins instead. A stall is
one whole read or write, without the wait for its semaphore. One more process times misses on other pages and `semop`,
first without the contention and then with it. The other designs are the settings in `bench/designs`; they do not
turn off passing on, or fetching to write at a load.

On separate machines, run this on each node `I` of `N`:

    keyspan run -- sysv-bench hot --node $I --nodes $N --processes $((N + 1)) --pattern tickets

## Runs under faults

[tests/faults](../../tests/faults/README.md) puts these faults into a real local cluster under load, and the
[history checker](../../tests/history/README.md) judges what the programs saw. `bench/failover` measures the stalls.

These results are for commit e547405, on 16 cores of one 32-core machine, which up to a dozen runs shared with other work.
The histories hold 24 million records, and 43 million further accesses were checked as they were made. The load is 2% of 1x,
unless the row names another. *Bad weather* is 0.5% of packets lost, 5% repeated and 5% overtaken.

| Run | Result |
|---|---|
| All of `tests/faults`: 104 cases | pass |
| The 101 that have fewer than 24 nodes, with a fresh seed and pages hot enough to pin | pass |
| The 88 that make no weather of their own, in bad weather | pass |
| 19 crash and stop cases, with the time to save a page held to 200 ms | pass |
| Random faults with fresh seeds, 30 in a run: 8 runs on 5 nodes | no violation |
| 4 more, in which SEM_UNDO holders are killed and at once counted from another node | no violation |
| 2 runs of 12 random faults on 48 nodes | no violation |
| 2 runs of 10 random faults at 1x offered, on 8 nodes | no violation; 6,200 and 6,600 `semop` a second, stalls included, on overloaded cores |
| A holder crashes with 200 processes blocked, at 1x offered: as a home, a tail and the leader | no violation; 6,500 to 7,900 `semop` a second, likewise |
| The [simulator](../../src/sim/README.md): 50 named races with 30 fresh seeds each | no failure |
| Its seeds 19,340,001 to 19,372,000, and 19,500,001 to 19,524,000 | no failure |
| On 3d6bb5a, which lacks the last fix: the same runs, with 138,000 other seeds | **1 seed fails**, with no wrong value: in 19107851 a crash loses a page that nobody wrote. That is what e547405 fixes. The aggregator test's first run was stopped after 90 s, before an aggregator had formed |
| On the earlier commit d8bb6bd, 150 machines at 1x: a holder and the leader crash, and 20 are cut off | no violation, allowing 14 ms for clocks, or 3 ms |
| On the earlier commit a02135e, 1,000 machines at a third of 1x each: a holder crashes, and ten lack some paths | no violation, allowing 14 ms for clocks |

Some promises rest on less. No real run aims a dead node's late call at its undo; a unit test does. What a killed sleeper
keeps is checked through cuts, but not through a crash of the home. Two councils from one list are ruled out only in the simulator, which
also has the only drifting clocks. [The journal](final-check.md) lists each promise with its check.

## Costs of tracing and of asking

Unless a row says otherwise, on three nodes of one 32-core AMD EPYC virtual machine that was busy with other work.

| Check | Commit | Result |
|---|---|---|
| Conformance suite, 10 runs dynamic and 10 static | 3d6bb5a | No failure. Dynamic: 254 of 254 cases each time. Static: 249, and 5 skipped that need the dynamic loader or the preloaded library. |
| `tests/conformance/on_cluster.sh build/bin/differential --calls 60000 --jobs 3 --seed S`, 36 runs with their own seeds | 3d6bb5a | 2,180,734 calls, of which 176,753 slept, no mismatch. They earned 1,167 messages that the order of a process's end was in doubt, though every answer was right. |
| The same with `--calls 68000 --jobs 2`, at an earlier commit, on each of 150 two-core machines, with its own seeds and its own three nodes | d8bb6bd | 10,251,427 calls, of which 837,119 slept, no mismatch |

Median and range of 5 runs of `build/tests/clients/escapee time 2000`, of `escapee-static time 2000` and of
`escapee-static time 2000 threads`, at 934729e and a load average of 19:

| Microseconds for a call | Dynamic | Static | Static, two threads |
|---|---|---|---|
| `semop` | 24 (21–35) | 27 (24–33) | 147 (109–157) |
| `getpid`, as any call that does not need Keyspan | 0.2 | 0.2 | 0.2 |
| `getppid` | 0.2 | 7.5 (6.8–7.8) | 6.5 (6.3–7.2) |
| `read` of a file | 0.2 | 9.7 (9.6–10.6) | 10.2 (10.0–10.7) |
| `write` and `read` of a pipe | 0.6 | 42 (35–54) | 48 (43–60) |

Calls that ask other nodes, with 2 ms added to every packet: the median of three runs' medians, on 12 nodes at a load
average of 85. A process on another node holds the lock and has the segment attached.

| Milliseconds | Without asking (a477dc2) | 69e7b85 |
|---|---|---|
| `semop` with SEM_UNDO that succeeds | 7.9 | 7.7 |
| `msgsnd` to a sleeper | 8.5 | 8.6 |
| `semop` with `IPC_NOWAIT` that fails | 8.0 | 15.5 |
| `GETVAL` | 7.8 | 15.2 |
| `IPC_STAT` of the segment | 8.3 | 14.6 |
| `shmat` | 8.8 | 15.6 |
| SIGKILL to a sleeper with adjustments, and `waitpid` | 18.3 | 27.7 |
