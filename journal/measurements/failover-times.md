# Measuring a failover

## The problem
Under the real mix, the longest wait after a crash says little. A `semop` may rightly wait a lease for a dead
holder, and a release waits for its node's pages to be saved, wherever they live. Each target needs its own probe.

| Target | Probe |
|---|---|
| calls resume | 32 processes, each taking from a set of its own every 5 ms |
| page misses resume | one process a node, reading unread pages of 1 GB at random |
| undo is applied | the first of about 100 sleepers to get the dead holder's lock |
| writers stop waiting | an increment, once a second, of a page that the victim keeps reading |
| other calls | the p99, in the first second, of the probers that did not stall for 150 ms |

Leaving out the probers that stalled would hide a stalled bystander, so their number is compared with the number whose
set had a copy on the victim. The first version took the p99 over 5 s, and gave ratios below 1: too long a window
for a stall of a third of a second. Times run from just before `keyspan drill crash` starts.

## Results
`bench/failover crash` at 596f40d: 8 local nodes, 1x load a node, worst of 10. The 32-core machine was shared, at a
load average of 60 to 90.

| | a member | target | the leader | target |
|---|---|---|---|---|
| calls resume | 346 ms | 500 | 560 ms | 1,000 |
| page misses resume | 346 ms | 1,000 | 563 ms | 1,000 |
| undo is applied | 3,287 ms | 3,500 | 3,657 ms | 4,000 |
| writers stop waiting | 3,285 ms | 3,500 | 3,648 ms | 4,000 |
| other calls' p99, times the usual | **2.25** (median 1.54) | 2 | 1.73 | 2 |
| bystanders that stalled 150 ms | **4** (median 0) | 0 | **3** (median 0) | 0 |

- Repair copied 258 MB at 692 MB/s at worst, and 879 in the median. One plain TCP stream over loopback did 2,555, so
  that is **27%** of the link where half was the aim. Loopback is bound by the processor; a real link is the fairer test.
- No node was expelled by 20 cuts of 1 s, half of them of the leader (`bench/failover cuts`).
- None was expelled in 10 minutes with the cluster and 8 spinning processes confined to 4 cores (`bench/failover busy`
  under `taskset`).

## The stalled bystanders
Listing every slow probe, beside samples of each agent's processor time, caught it in 2 crashes of 10. All four probers
of one node stopped at the crash and went on at the failover, while their agent and their homes were idle. I first
suspected the end of the load, which stalls calls just outside the window, and then the wait for a dead process's undo.

The probe was at fault. It decremented a semaphore, and a decrement is a release, since it may give a waiter its zero.
So it waited for its node's unsaved pages, and one of them lived on the victim. Those callers did depend on the victim, as
`save_before_release` demands. The probe now tests for zero, and 16 crashes had no bystander. The product did not change.

Other calls' p99 in those 16 was 0.9 to 2.0 times the usual, but the machine was busy and the usual was 3 to 7 ms, so
that says little about a quiet one. The slow calls fall within the repair, which moves 1 to 2 GB/s. Timing the agents'
turns during it found no single culprit: copying, new maps and TLS each take 0.5 to 1.5 ms at a time.
