# Where the imaging job's time goes on 150 machines

## The question, written before the runs

On one machine, 900 workers and 150 agents queue for 32 cores, and a hop costs microseconds. So a local run mostly shows a lack of cores.
When each node has its own cores, and a hop costs a millisecond, are the machines busy, is there a long tail, or do they wait? If they wait, for what?
A rehearsal on 3 machines checks the scripts first.

## The answer

**They wait.** The job takes 72 s, six times the least. For 57 s of that, 900 workers wait while the master makes its calls one after another. The tails add up to 0.4 s.

This is commit 333d39c2 with default settings, five voters and failure domains of 20. There were 900 workers on 150 virtual machines, with AMD EPYC cores and Linux 7.3.
Each had 2 cores and 8 GB. The master's had 4 and 16, to hold both the model and its file. Traffic goes through tunnels on those cores, and the processors differ in speed.

    bench/breakdown-machines record FILE --index I --hosts ... --workers 900 --model-mb 4096 --width 8192 --shots 1800 --receivers 256
    bench/breakdown-machines report FILES

Three runs took 72.5, 73.0 and 71.9 s, and each gave the SHA-256 of the bare kernel's image. The table has the third. [All the reports](where-the-time-goes.txt) are beside this file.

| Phase | Least, s | Half, 90% and all of the machines done, s | Up to 90%, cores' %: computing, sending, disk, idle | Waiting for | Why the last were last |
|---|---|---|---|---|---|
| load | 6.1 | 14.2 | 0, 7, 0, 83 | The master waits for pages 77% of the time. Its agent uses 1.5 cores, and sends 302 MB/s. | Only the master works. |
| pass 1 | 2.7 | 18.5, 19.2, 19.3 | 14, 9, 0, 67 | Workers' %: **orders 90**, running 5, a core 3, pages 2, locks 1 | They got the last orders, at 15.6 s. |
| update | 0.15 | 18.3, 19.5, 19.6 | 0, 7, 0, 84 | **orders 99** | The same, at 14.5 s. |
| pass 2 | 2.5 | 17.4, 18.0, 18.2 | 14, 9, 0, 68 | **orders 90**, running 5, a core 3, pages 1, locks 2 | The same, at 14.1 s. |
| clearing and writing the images | 0.27 | 0.56 | | pages, and the master's own work | Only the master works. |
| **in all** | **11.7** | **71.9, or 6.1 times** | | | |

- *Sending* is the agents' time, and all other busy time outside the job and the meter, which includes the tunnels. The hosts took a further 6 to 7% of the cores, and the meter 3%.
- A machine is done when the master has its last report. The last tenth did 0.89 to 1.00 of a machine's share. Alone they are 15 to 18% slower than the median machine, which is 0.5 s of a pass. No node was suspected.
- *Orders* is what the scheduler's figures and the agents' times for faults, `semop` and `msgsnd` leave over. Samples of where the workers slept agree: they were in a call 91%, 100% and 91% of the time.

| Single requests in that job, sleep included | p50, ms | p99, ms | Count |
|---|---|---|---|
| `semop` | 10 | 66 | 36,001 |
| `msgsnd` | 4.2 | 106 | 13,500 |
| `msgrcv` | 7.9 | 30,000, asleep between orders | 13,500 |
| a page fault | 0.76 | 55 | 81,359 |

## How the least was counted

The same machines were measured just before each run, without Keyspan.

| | Median machine | Range |
|---|---|---|
| its 12 shots on its own kernel, all machines at once | 2.74 s | 1.46 to 4.51 |
| round trip by TCP, *r* | 2.22 ms | 1.08 to 11.3 |
| a stream to the next machine, all at once | 133 MB/s | 24 to 250 |
| the master's machine to 16 others | 707 MB/s | 808 and 858 in the other runs |

A phase needs the larger of its computing and its sending. A pass's computing is the harmonic mean of the machines' times, as if the work were perfectly divided.
The model must leave the master once, and be read once in each pass. The rewritten two thirds must be sent once. So the load is bound by the master's link, and the passes by the cores.
The other runs' limits were 12.9 and 10.6 s.

Two things are left out. A message must be on a second machine before `msgsnd` returns, so each of the 5,400 orders needs a round trip. With that the least is **18.3 s**.
And these machines give free memory back to their hosts: the master's took 7.6 s to touch 4 GB anew, and 0.4 s to write it again. That may be half of the load's time, but I did not profile the agent.

## The master's calls

In each of the three long phases the master sends 900 orders, then takes a report and sends an order 900 times, and then takes 900 reports. It is in a call 97% of the time.

| Mean, ms | A send | A receive and a send | A receive |
|---|---|---|---|
| pass 1 | 7.4 | 10.1 | 4.0 |
| update | 4.8 | 11.4 | 5.6 |
| pass 2 | 5.3 | 10.8 | 4.2 |

That is 10,800 calls of 5.3 ms, or 2.4 *r* each. The update has almost no computing, and takes as long as a pass. Its median task took 7.6 s from order to report, so the reports were waiting for the master.

My first guess was that the queues' heads were on other machines. A listing every 7 s in the second run showed both on the master's throughout. I then timed the calls alone, three times 596 of each:

| From the master's machine | Mean on the 150 machines, ms | p50 on 6 local nodes with *r* = 10 ms, two runs | The same for 0.7.0 |
|---|---|---|---|
| `msgsnd`, with nobody waiting | 3.2 to 3.7 | 1.2 to 1.3 *r* | 1.2 *r* |
| `msgsnd` to a sleeper on another machine | 4.3 to 4.9 | 1.4 *r* | 1.2 to 1.3 *r* |
| `msgrcv` of a message that is already there | 5.4 to 6.5 | 2.5 *r* | 2.4 to 2.5 *r* |

So a `msgrcv` makes two trips. It gets an offer and then claims it, [so that a deaf node loses no message](../bugs/deaf-node-loses-messages.md). In [the last run of this size](150-machines.md) it took no longer than a `semop`.
A send to a sleeper costs 1 ms more than a plain one on the machines, and I did not find out why.

## A narrow image

With `--width 768`, which is what `bench/breakdown` uses, the image has 48 locks in place of 512. One run took **113 s, 11 times the least**, and gave the kernel's image.
The passes took 31 and 40 s, with tails of 0.3 s. Workers waited for locks 68% and 74% of the time, and `semop` took 25 ms at p50 and 13 s at p99. The cores were 77 to 80% idle.
So behind the master's calls, the next limit is passing a lock and its pages from machine to machine.

## The load of calls

Each is one run, with every answer right. The last run of this size had twice the cores, so the rates are not comparable with its.

    sysv-bench mix --node I --nodes 150 --processes 900 --seconds 60    # and requests; the lighter ones ran for 20 s

| `mix`, p50 and p99 in ms from the call | Held | `semop` | `msgsnd` | `msgrcv` |
|---|---|---|---|---|
| the whole load | **45%** | 4.8, 31 | 5.5, 242 | 10.0, 50 |
| a quarter | all | 4.2, 31 | 4.3, 44 | 7.8, 48 |

| `requests`, from the scheduled moment | Held | A request | A turn | A writing turn |
|---|---|---|---|---|
| the whole load | **9%**: 13,000 calls a second | 20 s, 54 s | 20 s, 54 s | 20 s, 54 s |
| a twentieth | all | 19, 79 | 9.3, 48 | 21, 85 |

From the scheduled moment, the whole `mix` had a p50 of 16 s and a p99 of 36 s. The meter did not run beside these, so I cannot say whether cores or the busiest objects set those rates.

## What failed

The Fortran suite gave no figure. I tried it twice with `spread = "on"`. Both times all 900 workers stayed on the master's machine, with a warning, and I cut the run off in its first pass.

1. *Cannot have its limits.* Linux sets the default limits on processes and pending signals from a machine's memory: 64,175 on the master's, and 31,969 on the others. The other nodes' agents could not raise theirs, probably because root lacks CAP_SYS_RESOURCE there.
2. With those lowered, *the folder is not shared*. These machines have no common file system.

In the rehearsal on 3 machines, a small imaging job ran but its image was not compared, and `mix` held only 55% of a machine's share for 3 s. The suite was not spread there, since I had not turned that on.
On the 150, three nodes were suspected at some time, each for a moment: one before the narrow job began, one under the whole `requests`, and one as the suite started. None was expelled.

## What to do first

**Change how the machines coordinate, beginning with the calls that one process makes in a row.** The cores are 67 to 84% idle, workers wait for orders 90 to 99% of the time, and the tails add up to 0.4 s.
So less work for each machine, or repeating slow tasks, would gain almost nothing.

1. **The master's calls: 57 s, where computing and sending need 5.4.** One trip for every call would make that 24 s. To come within twice the limit, a send must take one trip and a receive almost none, which would be 12 s.
2. **The load: 14 s against 6.** One agent is busy while 149 machines idle.
3. **Locks that guard pages,** which add 12 to 21 s to each pass of a narrow image.

These shots take about 0.45 s each. With shots of 9 s, the last run of this size reached 75% of a linear speed-up, so longer shots hide much of the first item.

## The suite on one machine

These are single runs of fb7f3eaf with the plain agent, on one machine of 32 cores. Each gave the kernel's image.

    bench/breakdown suite --model-mb 10 --nodes N --workers W

| Nodes, workers | Seconds | Times the least | Cores' %: computing, sending, idle | Workers' %: running, no core, pages, locks, `msgsnd`, rest | A fault's p50, ms | Misses | Visits |
|---|---|---|---|---|---|---|---|
| 4, 24 | 5.16 | 3.75 | 19, 13, 68 | 26, 9, **45**, 9, 2, 9 | 0.95 | 5,861 | 39,544 |
| 4, 24, lazy | 5.69 | 4.19 | 19, 13, 68 | 25, 9, **46**, 8, 1, 10 | 1.12 | 4,728 | 39,581 |
| 4, 24, `pages.pin = false` | 8.15 | 6.20 | 12, 13, 75 | 16, 11, **53**, 9, 2, 9 | 0.78 | 25,680 | 0 |
| 8, 24 | 4.13 | 3.17 | 26, 25, 49 | 35, 5, **39**, 9, 1, 11 | 0.66 | 6,225 | 39,687 |
| 4, 8 | 2.89 | 2.83 | 12, 12, 76 | 48, 4, **32**, 6, 1, 8 | 0.34 | 2,190 | 13,139 |

Workers wait for visits to the status page, while two thirds of the cores idle. A visit's time grows with a node's workers. That suggests queueing on each agent's one loop, but it was not profiled.
Workers also wait for a core 9% of the time, on an idle machine.
