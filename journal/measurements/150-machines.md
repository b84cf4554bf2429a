# 150 machines

## The questions, written before the runs

On one machine of 32 cores, 150 agents compete for processor time, and loopback hides hops. So local runs cannot answer these.

1. **On 3 machines:** do the held calls, the proofs and the scripts work on those machines' kernel? This is the rehearsal.
2. **On 12 machines:** what share of a bare chain's calls a second do three-hop calls reach? The goal is 85%, and 0.5.0 had 46%.
3. **On 150 machines, with 900 processes:**
   - Is the target load held for three minutes, with p50 within 2 round trips and p99 within 6? If not, which machines fall behind, and does a bare chain carry their share?
   - Does the 4 GB imaging job give the kernel's image, and how near are its passes to a linear speed-up?
   - How long do the storms, a listing and a barrier take?
   - Is the history clean through a storm, hot pages, and the death of a machine that holds `SEM_UNDO` while 200 processes wait?

The machines are virtual, with 4 cores, 16 GB and Linux 7.3. Their traffic goes through tunnels on their own cores, and their processors differ in speed. Settings are the defaults.

## 12 machines

This is commit 96e9585c. Six processes on each machine call back to back for 8 s. The bare chain sends only a call's three packets, to a random head and the next machine.
Keyspan's traffic is skewed, and its answers are checked. The rows ran in turn, three times. The median machine's round trip was 3.2 to 3.5 ms by UDP when idle.

    sysv-bench semop --node I --nodes 12 --processes 72 --seconds 8    # and messages

| Calls a second, in all | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| bare chain | 19,774 | 18,186 | 17,197 |
| `semop` | 18,964 (96%) | 15,104 (83%) | 17,272 (100%) |
| `msgsnd` and `msgrcv` | 20,289 (103%) | 16,717 (92%) | 16,547 (96%) |

So the goal of 85% is met in five runs of six. A share can pass 100% because the machines' speed drifts by a tenth between runs.

At the target rate for a machine, 933 calls a second, `mix` dropped no call in one run of 10 s. 0.5.0 had dropped calls at 0.6 of that rate.
`requests` reached only 513 a machine, and every machine fell behind alike. I first blamed the slower machines' clients. The limit is its busiest servers: each must answer 192 requests a second,
which is 384 calls, one after another. That needs a call of 2.6 ms, and a bare chain's took 2.8 to 5.2. So even a bare chain could not hold `requests` on these machines.

## 150 machines

This is commit f31f5922, with five voters, failure domains of 20 and six processes a machine. **Each figure is one run.** Every answer was right.

The median machine's round trip, *r*, was 2.8 ms (2.0 to 5.7 over the machines), with a p99 of 8.2 ms. It was 2.6 ms after the load. [0.4.0's machines](150-machines-at-0.4.0.md) had 1.9 ms, so its seconds are not comparable with these.

### Starting a job

    sysv-bench SCENARIO --node I --nodes 150 --processes 900    # listing has 150 processes
    calls --variant barrier --node I --nodes 150                # and barrier-zero

| | Measured | Goal | |
|---|---|---|---|
| `create-race`: 900 exclusive creations of one key | one winner; the last answer after 63 ms | one winner | met |
| `open-existing`: all open 2,300 keys | 1.85 s, 660 *r* | 750 *r* | met |
| `open-storm`: all create as they go | 10.5 s; 13.0 s beside the recorded load | 16 s | met |
| `set-up-and-open` | 22.8 s and then 1.7 s | 16 s | **missed** |
| `attach-storm`, 4 GB | 158 ms, 56 *r* | 50 *r* | **missed** |
| `ipcs` of 2,300 objects | 140 ms, 50 *r* | 100 *r* | met |
| a `*_STAT` walk of them | 46 s | | no better than before |
| a barrier's round: counter and gate; wait for zero | 39 and 40 ms, 14 *r* | 12 *r* | **missed** |

The set-up is 4,300 calls in a row by one process. At the 3.2 ms of that machine's bare chain, they would take 13.9 s. They took 5.3 ms each.

### The load

    sysv-bench mix --node I --nodes 150 --processes 900 --seconds 180 --each-process

It held 59,260 `semop` calls and 39,472 messages a second. 0.7% of its events were never begun, where 0.4.0 left 14%. So "no dropped call" is **missed**.

| From the call | p50 | p99 | Goal |
|---|---|---|---|
| `semop` | 4.4 ms, 1.6 *r* | 14 ms, 5.1 *r* | 2 *r* and 6 *r* |
| `msgrcv` | 4.4 ms, 1.6 *r* | 14 ms, 5.0 *r* | |
| `msgsnd` | 4.5 ms, 1.6 *r* | 57 ms, **20 *r*** | |

From the scheduled moment, p50 was 9.6 ms and p99 16 s. Ten machines dropped events. A machine's share is 933 calls a second.

| Events dropped | Its bare chain's calls a second, before and after | Processor time lost to its host |
|---|---|---|
| 63,387 | 1,620; 776 | 42% |
| 14,585 | 1,556; 1,380 | 13% |
| 14,413 | 806; 867 | 14% |
| 12,487 | 819; 879 | 16% |
| 8,338 | 1,583; 1,140 | 12% |
| 5,577 | 1,108; 1,756 | 14% |
| 5,015 | 1,370; 1,098 | 16% |
| 2,717 | 844; 1,369 | 10% |
| 838 | 1,610; 1,759 | 1% |
| 121 | 1,586; 1,375 | 17% |
| none: the median machine | 1,470; 1,680 | 4% |

Four of them, with 73% of the drops, had a floor below their share in at least one of its two runs of 8 s. The floor does not excuse the other six.

Slow machines are not the whole story. On every machine, some process's p99 from the scheduled moment was at least 1.7 s, so at some time all fell behind together.
The tail of `msgsnd` suggests that the hottest queue was full then. I did not record latencies over time, or where its shard was, so that is a guess.

`requests` at a quarter of the load, for 10 s, made 31,800 calls a second of 35,000, with a p99 of 1 s. Each lock of its hottest set is then wanted about 160 times a second, and a turn takes at least 1.5 *r*.

### The imaging job

It had `--model-mb 4096 --width 8192 --shots 1800`. With both numbers of receivers, the checksum of all passes and the image's SHA-256 are those of 28 workers on a bare kernel.

| Seconds | First load | Passes | Update between them | In all |
|---|---|---|---|---|
| 64 receivers | 22.7 | 9.3, 8.2 | 8.3 | 49.2 |
| 4,096 receivers | 15.1 | 24.2, 23.4 | 9.5 | 72.8 |

For a linear speed-up, every machine first ran its 12 shots of 4,096 receivers alone on its own kernel, all at once. They took 8.7 to 28.8 s, and the harmonic mean was 18.1. So the passes reach **75% and 77%, and miss 90%**.

The master makes 3,600 calls in a row in each pass, which is the 8 s of the small job. The last worker gets its first order about 2 s after the first. With two shots of 9 s for each worker, the pass then ends with the slowest machines.
More shots would hide both, but this is the size that earlier runs used.

### Pages

| | Measured |
|---|---|
| 2D stencil of 4 GB, 33 steps | 27 s. It saves 13 MB from each machine in each step. 0.4.0, whose saves were lazy, took 8.5 s |
| `hot --pattern sums`: 150 users of four pages, under locks | reads 5.2 ms at p50 and 17 at p99; writes 11 and 29. A bystander's `semop` kept its p99 of 10 ms |

### Faults

    history-record run --nodes 150 --load 1 --queues 300 --sample 30 --holders 7 --sleepers 3 --workers 9 --shares 64 --seconds 100

The recorder averaged 50,465 `semop` calls and 33,316 messages a second, and all its mixers share four hot pages. `open-storm` ran beside it first. Then a machine lost power while it held a `SEM_UNDO` lock for which 223 processes waited.
The leader lost power 16 s later, and after 15 s more one domain of 20 was cut off for 10 s.

The checker found **no violation** in 795,596 records. It allowed 10 ms for clocks after their measured offsets, which drifted by 4.1 ms at most. No page gave SIGBUS, and only the 22 victims were expelled. One healthy node was suspected, for 39 ms, during the stencil.

| The longest wait, s | The holder | The leader | 20 cut off |
|---|---|---|---|
| a release or a send | 0.33 | 0.52 | 0.68 |
| a mixer's lock | 3.3 | 3.2 | 3.0 |
| a store to a page | 3.2 | 3.5 | 3.3 |

A mixer's lock may have been held by the dead machine, so this run does not show how soon a lock passes a dead sleeper. One load from a page waited 9.4 s, until the cut healed. All 223 sleepers had had the lock after 6.5 s.

## Mistakes

The first rehearsal started no program. I had put the libraries in `LD_LIBRARY_PATH`, which does not reach `keyspan-enter`.
