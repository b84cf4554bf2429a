# 150 machines at 0.4.0

Every run that finished gave right answers, and the history checker found nothing. Nearly every speed target was missed.

Each figure is one run of commit 71f3cc5, with default settings but for metrics off. The machines were virtual: 4 AMD EPYC cores, 16 GB and Linux 7.3,
with traffic in tunnels on their own cores. There were five voters, failure domains of 20, and six processes a machine.

| Raw TCP, all machines at once | Median machine | Range |
|---|---|---|
| round trip to eight peers, p50 (*r*) | 1.89 ms | 1.20 to 4.19 |
| its p99 | 5.4 ms | 2.6 to 15 |
| p50 beside the load | 2.02 ms | 1.27 to 5.85 |
| p99 beside the load | 6.7 ms | 3.7 to 28 |
| one stream of 64 MB | 68 MB/s | 19 to 223 |

## Against the targets

| | Target | Measured | |
|---|---|---|---|
| imaging job | the same image | the same as the bare kernel's | met |
| its time without the first load | 1.15x the floor of its master's calls | 39.8 s; 10,800 calls at *r* would be 20 s | **missed** |
| stencil | 1.5x the floor | 17x | **missed** |
| farm | 1.5x the floor | 25x | **missed** |
| pipeline | 1.5x the floor | unfinished, so its answer was not checked | **missed** |
| create and open 2,300 objects | 30 s | 17.4 s and 35.7 s | **missed** |
| 1x load | held; p50 1.7 *r*, p99 5 *r* | held in neither of two runs | **missed** |
| faults | no violation | none | met, at 0.82x |
| calls resume | 0.5 s; 1 s for the leader | 0.32 s; 0.50 s; 0.64 s for the cut | met for the crashes |
| other calls' p99 | twice the usual | 1.3x at most for locks and messages; up to 6x for pages | **missed** for pages |

Not run: 1,000 machines; the load for three minutes; 2,700 processes; hot pages beside the load; a crash of the head of a master's queues; the imaging job on 10 machines.

## Programs

    stencil --variant 2d-zero --size 0.35 --length 0.1      # each with --node I --nodes 150 --deal blocks
    farm --length 0.05
    pipeline --length 0.01
    calls --variant create                                  # and open

Data grows with the ranks, so 0.35 makes the stencil's grids 4.06 GB here. The kernel's time is that of one machine's ranks alone, and the floor uses the slowest machine's.

| Seconds | Set-up | Steady | Twin | Kernel: median, slowest | Floor |
|---|---|---|---|---|---|
| stencil, 33 steps | 5.4 | 8.53 | 2.63 | 0.05, 0.32 | 0.49 |
| farm, 3,596 shots | 4.8 | 20.03 | 9.13 | 0.16, 0.32 | 0.81 |
| pipeline, 3,600 gathers | 33 | over 77 | 2.84 | 0.20, 0.34 | 0.81 |

- The stencil takes 0.26 s a step, where 0.3.0 took 1.8 on other machines. So short a run includes the steps in which patterns are learnt, and the closing meeting, in which rank 0
  receives 899 messages one by one. The twins are far above the floor too: 5x, 11x and 3.5x.
- The farm's master makes about 6,300 calls in a row, which is 12 s at one round trip each. The floor does not count them.
- The pipeline was slow, not stuck. When it was stopped, its rings showed 2,644 gathers through the last stage, and its sets had been used in the last second. Each gather takes each of three locks
  twice, and all three rings' counters share one page: about 17,000 turns in 77 s, or 2.4 *r* each if they are serial. The twin has no such lock. No profile was taken.
- A create took 5.8 ms at p50 (3.1 *r*) and 12.4 at p99. The master's machine was also writing a 4 GB file for the first part of that run.
- An open took rank 0 3.9 ms at p50 (2.1 *r*) and 17.9 at p99. At that median, 2,300 take 9 s; the 35.7 s are the slowest rank's. Which machine that was is not known.
- `ipcs` took 11 s to list five objects, whose ids went up to 883. It probably pays a round trip for each index up to the highest.

The imaging job had `--model-mb 4096 --width 8192 --shots 1800 --receivers 64`. It took 28.1 s to load the model, 11.0 and 11.2 s for the passes, and 16.7 s for the update between them.
The checksum of all passes and the image's SHA-256 are those of 8 workers on the bare kernel.

## The load

    sysv-bench mix --node I --nodes 150 --processes 900 --seconds S --multiplier M

| | `semop`/s | Messages/s | Never begun | `semop` p50, p99 from the call, ms | `msgsnd` the same | `semop` from its scheduled moment | Agent's CPU: median, busiest |
|---|---|---|---|---|---|---|---|
| 1x, 60 s | 50,725 | 33,791 | 13.9% | 3.9, 13.6 | 4.6, 214 | 4.9 s, 17 s | 18%, 35% |
| 0.75x, 60 s | 44,236 | 29,499 | 620 calls | 4.3, 16.3 | 4.5, 23 | 5.1 ms, 1.5 s | 19%, 31% |
| 1x, 30 s, seed 77 | 52,044 | 34,738 | 10.0% | 4.2, 14.2 | 4.5, 175 | 1.6 s, 8.6 s | 20%, 29% |
| the same on 0.3.0 | 46,395 | 30,966 | 19.4% | 4.2, 14.2 | 4.4, 244 | 2.2 s, 10 s | 19%, 27% |

CPU is a share of one core, averaged over the run and its 30 to 45 s of set-up. The last three runs followed a restart of the whole cluster.

[0.3.0 nearly held 1x](figures-of-0.3.0.md#the-customers-load) on other machines, so the first run looked like a regression. The last row says that it is not: here 0.3.0 has the same medians and holds less.
Nor did the work on calls make this load's calls faster. These machines were worse: in the first run four of them lost 18% to 49% of their processor time to their hosts, and the median one 2%.

A `msgsnd` p99 near 200 ms is the sign of the hottest queue being full, as before. Even without that, a process has 9 ms for an event, and the median calls add up to 6 ms, so one on a slow machine
falls behind for good. That would explain the tail at 0.75x, but `mix` keeps no latencies for each machine.

## Faults

    history-record run --nodes 150 --load 1 --queues 300 --sample 30 --holders 7 --sleepers 3 --workers 9 --shares 64 --seconds 72

The recorder averaged 49,022 `semop` and 32,633 messages a second. A machine lost power while it held a SEM_UNDO lock for which 223 processes waited. The leader lost power 16 s later, and
after 13 s more one domain of 20 was cut off for 10 s. The checker found no violation in 618,195 records, allowing 14 ms for clocks after their measured offsets, which drifted by 3.3 ms at most. No page gave SIGBUS.

| | No fault | The holder | The leader | 20 cut off |
|---|---|---|---|---|
| the last stalled release or send ends, s | | 0.32 | 0.50 | 1.33; the longest took 0.64 |
| the last stalled lock is taken, s | | 3.19 | 3.57 | 4.01 |
| p99 of those that did not stall, ms: lock | 51 | 41 | 34 | 57 |
| release | 25 | 21 | 20 | 27 |
| send | 16 | 15 | 19 | 14 |
| load from a page | 14 | 16 | 42 | 63 |
| atomic increment | 17 | 19 | 93 | 103 |

The cut took up to 1.1 s to reach every machine. One load from a page waited for it to heal, 9.9 s. All 223 sleepers had had the lock after 6.6 s, where 0.3.0 took 4.8 on other machines.

Only the 22 victims were expelled, and the 20 joined again within a second of the heal. Two healthy nodes were suspected, for 13 and 53 ms.

## A wasted run

After the faults I restarted the two dead agents, but not the echo servers of the network probe. Some machines waited 20 s for those, the load began unevenly, and my time limit ended it before it could report.
