# 150 machines, after the work on calls and pages

## The questions, written before the runs

On one machine, 150 agents queue for 32 cores and a hop costs microseconds, so only separate machines can answer these. A rehearsal on 3 machines checks the scripts first.

1. The imaging job [took 72 s](where-the-time-goes.md), 57 of them in the master's calls. Where does its time go now? With long shots, does it reach 90% of a linear speed-up? It [reached 76%](150-machines.md).
2. Is the whole of `mix` held for three minutes, with nothing dropped, p50 within 2 round trips and p99 within 6? If not, what share is, and what sets it? What share of `requests` is carried?
3. Is the history clean under load through a storm of opens, hot pages, the death of a `SEM_UNDO` holder, and one machine with 5% loss?

## The answers

**Every goal for speed was missed, and the history was clean.** The imaging job took 54 to 81 s, and long shots reached 67% of a linear speed-up. `mix` carried 31% of its load.

This is commit d5e4e3e5 with the optimised agent, default settings, five voters and failure domains of 20. There were 900 processes on 150 virtual machines, each with 4 AMD EPYC cores, 16 GB and Linux 7.3.
Traffic goes through tunnels on those cores, and the processors differ in speed by a factor of two. [The reports](150-machines-again.txt) are beside this file.

**These machines were noisier than earlier ones, and no older version ran on them.** So a difference from an earlier run may be the machines' or Keyspan's.
The median round trip, *r*, was 2.6 to 3.0 ms by TCP, against 2.2 last time. By UDP between random pairs, its p99 was 13 ms when idle and 24 to 43 ms under load.
Under load the hosts took 11 to 14% of the median machine's cores, and 51 to 63% of the worst's. In [the run that held 99% of `mix`](150-machines.md), those were 4% and 42%.

## The imaging job

    bench/breakdown-machines record FILE --index I --hosts ... --workers 900 --model-mb 4096 --width 8192 --shots 1800 --receivers 256

Each run had its master on another machine, and gave the SHA-256 of the bare kernel's image. The least is [counted as before](where-the-time-goes.md#how-the-least-was-counted).

| Run | Seconds | The least | With a round trip for each order | Load | The master's 10,800 calls | Each | *r*, ms |
|---|---|---|---|---|---|---|---|
| 1 | 80.8 | 14.0 | 24.9 | 19.6 | 60.6 | 2.2 *r* | 2.6 |
| 2 | 54.1 | 11.9 | 24.7 | 11.7 | 42.0 | 1.3 *r* | 2.9 |
| 3 | 70.3 | 10.4 | 23.7 | 12.5 | 57.2 | 1.8 *r* | 3.0 |
| last time, with 2 cores | 71.9 | 11.7 | 18.3 | 14.2 | 57.1 | 2.4 *r* | 2.2 |

In the first run, the host took 20 to 30% of the master's machine. This is the third, which is the median:

| Phase | Least, s | Half, 90% and all of the machines done, s | Up to 90%, cores' %: computing, sending, disk, idle | Waiting for | Why the last were last |
|---|---|---|---|---|---|
| load | 7.2 | 12.5 | 0, 4, 0, 90 | The master waits for pages 76% of the time. Its agent uses 2 cores, and sends 345 MB/s. | Only the master works. |
| pass 1 | 1.4 | 15.1, 15.6, 15.7 | 8, 6, 0, 79 | Workers' %: **orders 90**, running 5, a core 1, pages 2, locks 2 | They got the last orders, at 12.9 s. |
| update | 0.14 | 18.9, 19.8, 20.0 | 0, 4, 0, 90 | **orders 100** | The same, at 16.6 s. |
| pass 2 | 1.3 | 19.8, 21.4, 21.5 | 6, 5, 0, 83 | **orders 94**, running 4, pages 1, locks 1 | The same, at 16.3 s. |
| clearing and writing the images | 0.29 | 0.67 | | pages, and the master's own work | Only the master works. |
| **in all** | **10.4** | **70.3, or 6.8 times** | | | |

The hosts and the meter took the rest of the cores. The tails add up to 0.4 s. With sleep included, p50 and p99 were 9.5 and 64 ms for `semop`, 5.2 and 89 ms for `msgsnd`, and 4.1 and 52 ms for a page fault.

| The master's mean in each long phase of the three runs, ms | Now | Last time |
|---|---|---|
| a receive | 1.5 to 5.7; median 3.4 | 4.0 to 5.6 |
| a send | 3.8 to 8.5; median 7.1 | 4.8 to 7.4 |

So a receive now takes about one round trip, as [pledges](../decisions/the-head-pledges.md) intend. A send to a sleeping worker takes about two, with a p99 of 19 to 35 ms. I did not find out why.

### Long shots

One run with `--receivers 4096` took 87.0 s, or 1.8 times the least. **Its image was not compared,** since no checksum of the kernel's was kept for that size.
The passes took 29.4 and 29.1 s, where the machines alone need 19.7 and 19.8. That is **67% and 68% of a linear speed-up, against a goal of 90%**.

Half of the machines were done at 23 s, and 90% at 26 s. The last worker gets its first order after 4 s. The last tenth began their last shots at 16 s, and are 15% slower than the median machine.
A worker has only two shots of 9.5 s, so nothing evens that out.

## The load of calls

    sysv-bench mix --node I --nodes 150 --processes 900 --seconds 180 --each-process

Each row is one run, with every answer right. Times are p50 and p99 in ms from the call, and the goal is 2 *r* and 6 *r*, or about 6 and 17 ms.

| `mix` | Events begun | `semop` | `msgsnd` | `msgrcv` | `semop` from its scheduled moment | The median and busiest agents, % of a core |
|---|---|---|---|---|---|---|
| the whole load, 180 s | **31%** | 4.6, 28 | 5.0, 1,107 | 9.2, 78 | 51 s, 122 s | 14, 27 |
| the same with `msgmnb=1M`, 30 s | **58%** | 5.7, 56 | 5.9, 58 | 12, 93 | 7.5 s, 17 s | 25, 41 |
| 0.4 of the load, 20 s | 96% | 4.5, 87 | 5.9, 300 | 11, 89 | 1.1 s, 6.4 s | 21, 34 |

So I found no share that is held with nothing dropped: it is below 0.4. No agent was short of processor time.

- **A full queue sets the first row.** In each of eleven samples by `keyspan top`, 380 to 720 of the 900 processes slept on the two busiest queues. At 0.4 of the load, 345 slept on the busiest.
  That queue is offered 6,500 messages a second, and Linux's default size holds 64. [A message keeps its room for seven hops](../bugs/full-queue-eased.md#since-the-claims), so at this *r* it can move 6,400 at best. It moved 950 to 3,350.
  In six samples the second queue had more sleepers than the first, with half the traffic. So a slow machine in a queue's chain probably matters too, but I did not record the chains.
- **The length of a call sets the second.** With room in the queues, at most 58 slept on one. Each process has 9 ms for an event, and the medians alone add up to 10.6 ms.

**`requests` gave no figure, by my mistake.** I started it on each machine as soon as `mix` had ended there, with the same `--key`. About half of the machines opened meeting queues that the last run then removed, and the rest waited until I cut them off.
Two processes of that `mix` got EINVAL as they left, after its audit. By the code, the new run's first reports were counted in place of theirs, so their queue was removed early.
That used the time for `requests-even` too. The rehearsal ran the same two steps on 3 machines, and did not show the race.

## Faults

    history-record run --nodes 150 --load 1 --queues 300 --sample 30 --holders 7 --sleepers 3 --workers 9 --shares 64 --seconds 82

The recorder averaged 33,900 `semop` calls and 21,600 messages a second, or 55% of the load, and all its mixers share four hot pages. `open-storm` ran beside it from 5 s.
From 36 to 58 s, one machine lost 5% of the packets that it sent. At 64 s another lost power, while it held a `SEM_UNDO` lock for which 223 processes waited.

The checker found **no violation** in 539,581 records. It allowed 10 ms for clocks after their measured offsets. No page gave SIGBUS, and only the dead machine lost its programs.

| p99 and the longest, ms | Before the loss | Its first 5 s | The 5 s after the crash |
|---|---|---|---|
| a release | 57, 547 | 67, 318 | 44, 381 |
| a send | 57, 5,289 | 57, 4,748 | 53, 9,480 |
| a mixer's lock | 144, 898 | 163, 1,418 | 84, 2,555 |
| a store to a page | 153, 367 | 134, 310 | 1,347, 3,184 |

- The dead machine was expelled after 3.3 s, and all 223 sleepers had had the lock after 8.7 s.
- The loss hardly shows beside this noise: over all its 22 s, p99 was 64 ms for a release and 51 for a send. **The lossy machine was not relieved of its shards** in that time.
- **The storm gave no figure.** I cut it off after 40 s, which had to cover its meeting and its removals too. Its opens once took 13 s beside this load.
- Over the 20 minutes, healthy machines were suspected six times, for 0.2 s at most. Two were relieved for 38 s each because their agents stalled, one of them while no job ran.

## What stands in the way

1. **The master's calls: 42 to 61 s, where computing and sending need 3.** The cores are 74 to 90% idle. Sends are now the larger part. One round trip for each call would still take about 30 s.
2. **A queue's room.** A larger `msgmnb` took `mix` from 31% to 58%. With the default, seven hops are too many for this load at this round trip.
3. **Calls in a row.** The rest of `mix` needs a round trip well under 3 ms, or a `msgrcv` that takes less than its 3.2 to 3.7 *r*.
4. **The load: 12 to 20 s against 7 to 11,** through one agent.
