# 1,000 machines at 0.4.0

Both start-up storms finished, where [neither had before](figures-of-0.3.0.md#1000-machines-7000-processes), and no answer was wrong. The barrier and the load missed by far.
The run also found that a crowd's `shmat` let in one machine at a time, which spoilt the recorded crash.

Each figure is one run of 5eaf1de, with default settings but for metrics off. All machines, the five voters too, were virtual, with one AMD EPYC core, 4 GB and Linux 7.3.
Each had six processes, and failure domains had 20 machines. Bandwidth was not measured.

| Raw network, all machines at once | Median machine | Range |
|---|---|---|
| TCP round trip to eight peers, back to back, p50 (*r*) | 2.20 ms | 1.16 to 5.96 |
| its p99 | 7.8 ms | 3.6 to 76 |
| one datagram to each peer in turn, p50 | 2.55 ms | 1.91 to 6.62 |
| its p99 beside the load | 41 ms | 30 to 405 |

That last probe ran throughout, once in 15 s for each pair, because this network closes idle tunnels. With it a machine was 30% busy before any agent had started.
About ten machines lacked a path to some peers, 64 at most, and about 30 lost a fifth or more of their processor time to their hosts.

| | Target | Measured | |
|---|---|---|---|
| start-up | | all admitted 9.2 s after the first agent started | |
| ten creation races | 15 s | 6.1 s; an answer took 1.2 s at p50 and 1.9 at most | met |
| 20 opens by each process | 10 s | 4.9 s | met |
| a barrier of 6,000 that wait for zero | 10 *r* | 0.40 s, or 180 *r* | **missed** |
| one in which a master counts them in | | 1.7 s, or 780 *r* | **missed** |
| 1x a machine | held | 23% to 32% of it | **missed** |
| 499 sleepers behind a dead holder, with no load | the lease and a second | the first after 3.1 s, the last after 8.6 | met for the first |
| a crash under the history checker | no violation | no wrong answer, but with a quarter of the processes and no holder | **not shown** |
| `ipcs`, with 17,361 objects | | 16 s | |

    sysv-bench create-race --processes 6000                     # each with --node I --nodes 1000
    sysv-bench open-storm --processes 6000 --sets 17 --queues 3
    calls --variant barrier-zero --length 1.5 --deal blocks     # and barrier

The races now start every half second, so 4.5 s of their time is the schedule. Before, each had ten meetings of all processes around it, which take longer than a race.
So these times cannot be compared with 0.3.0's. With their meetings and checks, the two commands took 16 s each.

## One core is the limit
A race is 6,000 commands and 1,000 first contacts at one head, in about 1.5 s. The barrier's 0.40 s is 0.4 ms for each machine. Both fit a home that takes
a few thousand packets a second on the core that also runs its tunnel. A barrier in 10 *r* would need a tree of homes, not a faster one. No profile was taken.

`ipcs` gets about 440 objects in each answer, and asks all 1,024 shards again for the next. Keeping the list of slots between answers would save two thirds of its commands.

## The load
One job with the customer's skew would offer one queue 32,000 messages a second. So seven jobs ran side by side, each on a seventh of the machines, with its own 2,300 objects spread over all.

    sysv-bench mix --node I --nodes 143 --processes 858 --seconds 20 --multiplier 0.953 --each-process

| Offered to each job, messages a second | Reached | Never begun | `semop` from the call: p50, p99 | `msgsnd` p99 |
|---|---|---|---|---|
| 38,100 | 8,900 to 12,300 | 71% | 2.4 *r*, 21 to 37 *r* | 0.7 to 1.2 s |
| 15,200 | 7,900 to 11,600 | 32% | 2.2 *r*, 20 to 33 *r* | 0.7 to 1.4 s |

Six jobs of the first run and three of the second had checked their answers when a limit of 90 s ended the rest; opening the objects took half of that.
Only those are in the table, but for the second run's share of calls never begun.

This was the design, and not a slow machine: every machine fell behind, and in the first run the best dropped 70% as much as the worst. Offering less hardly changed the rate.
The median core was half idle and its agent used 9%, while a `msgsnd` p99 of a second is the sign of a full queue. Each job's hottest moved about 1,600 messages a second.

## The crash
    history-record run --nodes 1000 --load 6.7 --sets 13000 --queues 2000 --sample 200 --holders 7 --sleepers 1 --seconds 40

A machine lost power after 22 s. It was suspected after 0.3 s and expelled after 3.2. No other was expelled in the whole run, though 18 were suspected at some time.
Locks and releases took 0.64 s at most after the crash. Some sends waited 6 s, on queues that filled because few receivers had started.

The checker read 579,516 records, allowing 24 ms for clocks after their measured offsets. Its only complaint is the 127 auditors that my time limit killed. One core could not drain
2,000 full queues in 70 s, so four more machines repeated the audit, and then every message was accounted for.

But only 998 of 4,000 mixers had begun after 40 s, and the holder never took its lock. So a second machine lost power later, holding a lock for which one process on each of 499 others waited,
with no recorder. They passed it on at 11 ms each, or 5 *r*. On 0.3.0, under load and with a read between lock and unlock, the last had it after 16 s.

## One machine in each round trip
The rest were probably in `shmat`. An attach first hears the segment's other sharers, [so that `shm_lpid` is in order](ordering-ends.md). It was then looked at again, and had to hear every node that had
attached meanwhile. So of all that were waiting, one node got in, and made the others wait again. Each such round cost a single question, so the limit on questions never ended it.

A node that began to share after an attach arrived has no earlier end to report, so an attach now waits once. Three runs each, of 150 processes on 50 local nodes with 2 ms added to each packet:

| The slowest `shmat` | |
|---|---|
| before | 0.42 to 0.45 s |
| after | 0.10 to 0.12 s |

`crowd-attaches-in-a-few-hops` counts the hops. The fix has not run on 1,000 machines. My rehearsals had 3 and 16, where the line is too short to see, and the simulator's large run attaches nothing.

## My own mistakes
- All machines asked one for the time at once, and half timed out, so their clocks stayed up to 109 ms apart. The races' and opens' times include that. One machine then asked each in turn, before and after the recording.
- The crash was timed by the clock. It should have waited for the holder to say that it held.
