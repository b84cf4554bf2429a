# The figures of 0.8.0, beside their goals

All runs were on KVM guests with 32 AMD EPYC cores that ran nothing else, with each release built by its own `make`. No answer was wrong, and no run is left out.
A cell has its runs in order. `>N` was cut off at N times, `-` gave no figure in its time, and an empty cell was not tried. A first guest gave no figures, because [`make` failed there](../bugs/archives-lose-their-index.md).

## Goals

A figure is a median. The floors come from the linked entries, on like guests, and most are estimates. A row with none has none in the journal.

### Programs (issue 57), as times the kernel

| | Goal | Figure | | Floor |
|---|---|---|---|---|
| imaging | 1.05 | 1.23 | **missed** | 1 |
| suite | 1.5 | 3.0 | **missed** | |
| suite, with delay | 2.5 | 4.2 | **missed** | |
| suite, lazy | 1.3 | 2.7 | **missed** | |
| suite, lazy with delay | 2 | 4.3 | **missed** | |
| table | 1.3 | 1.06 | met | |
| table, lazy | 1.3 | 1.08 | met | |
| ring | 1.3 | 1.15 | met | |
| ring, lazy | 1.3 | 1.14 | met | |
| inversion | 1.3 | 1.34 | **missed** | |
| inversion, lazy | 1.3 | 1.32 | **missed** | |
| farm | 1.3 | 1.31 | **missed** | [1.3](page-goals.md) |
| farm, lazy | 1.3 | 1.36 | **missed** | |
| transpose | 2 | 2.6 | **missed** | [1.7](farm-and-transpose.md) |
| transpose, lazy | 1.8 | 2.0 | **missed** | 1.7 |
| pipeline | 3 | 4.4 | **missed** | [3.6](page-goals.md), with 0.6.0's visits |
| pipeline, lazy | 2 | 2.7 | **missed** | |
| stencil3d | 3 | 5.3 | **missed** | [3.4](../decisions/scouts.md#floors-and-larger-sizes) |
| stencil3d, lazy | 1.5 | 1.50 | met | |
| stencil2d | 4 | 7.3 | **missed** | 4.0, likewise |
| stencil2d, lazy | 2 | 3.1 | **missed** | |
| stencil-f | 7 | 13 | **missed** | 7.5, likewise |
| stencil-f, lazy | 3 | 2.3 | met | |
| stencil-30ms, lazy | 1.2 | 1.51 | **missed** | |
| the five held-out programs | 4 | 1.7 to 14 | **3 missed** | |
| the same, lazy | 2.5 | 1.1 to 10 | **3 missed** | |
| the ten short programs | 15 | 2.6 to 82 | **4 missed** | [3 to 9 for the irregular ones, and 5 to 7 for the worst three](page-goals.md) |
| the same, lazy | 5 | 1.8 to 42 | **9 missed** | |
| crashes that the suite survives | 19 of 20 | 14 of 19 | **missed** | |
| a section that changes 16 pages | 0.6 ms | [0.75 ms](../decisions/scouts.md#floors-and-larger-sizes), earlier | **missed** | [0.5 ms](../decisions/sections-and-work-areas.md) |

### Calls (issue 58)

| | Goal | Figure | | Floor |
|---|---|---|---|---|
| a message to a blocked receiver, times the peer | 0.5 | 0.79, or 181 µs | **missed** | [154 to 167 µs](floor-of-a-held-call.md), on a busier host |
| a ready `msgrcv`, times the peer | 0.75 | 0.67 | met | |
| a lone `semop`, times the floor | 1.25 | 1.67 | **missed** | 56 to 74 µs, in the same runs |
| one busy set, times the peer's calls | 4 | 5.5 | met | |
| `requests` on 16 nodes | all, with p99 under 5 ms | 0.93, with 289 ms | **missed** | |
| the same at twice the load | none dropped | 0.51 of it | **missed** | [0.54 to 0.76](floor-of-a-held-call.md), on a busier host |
| `requests` on 150 nodes | all | 0.46 | **missed** | 0.94 to 0.99, likewise |
| `mix` on 150 nodes | all, with p99 under 5 ms | 0.88, with 310 ms | **missed** | the same, with 27 to 160 ms |
| the agents' time for a write of one page | 0.2 ms | [0.27 to 0.40 ms](../decisions/what-limits-the-load.md#a-turn-that-writes-one-page), earlier | **missed** | |

### A large machine's cores (issue 59)

The rows marked *earlier* are from [another entry](../decisions/shard-loops.md#bulk), and were not measured again.

| | Goal | Figure | |
|---|---|---|---|
| 1,000 processes' first read of a model, times the kernel | 1.1 | 1.39, in one run | **missed** |
| a bystander's lock meanwhile, at p50 | 2 ms | 6.9 ms for a pair of calls | **missed** |
| a load of a model, times the kernel | 1.1 | 0.7 to 1.04, earlier | met |
| a cold read, as a share of four bare streams | 80% | 73%, earlier | **missed** |
| one node's saves, likewise | 50% | 40%, earlier | **missed** |
| a lone miss, times the floor | 2.5 | not measured | |
| waits a second on one node | 4 times 0.7.0's | not measured | |
| `requests` on 4 nodes | all, with p99 under 5 ms | 0.77, with 994 ms | **missed** |
| `mix` on 4 nodes | twice the load | 1.33 times | **missed** |

### Forked workers (issue 61)

| | Goal | Figure | |
|---|---|---|---|
| 900 children start on 150 local nodes | 10 s | 5.4 s | met |

## Three releases in turn

0.7.0 (aab8a41f), `baseline` (9f4b502f) and 0.8.0 (dd576015) took turns in that order, three times, on one guest with Linux 6.18. All ran 0.8.0's programs and scripts.

    bench/headline --compact --minutes 6 --columns default,lazy,delay jobs kernels stencils
    bench/headline --compact --minutes 0.9 --columns default,lazy kirchhoff decon_service
    bench/headline --compact --minutes 2.8 calls load crowd

The old releases ran these with `KEYSPAN_BUILD`, fewer rows and less time. `baseline` has no lazy segments and cannot spread, and its calls needed `--any-home`, so some of them stayed on the caller's node.

**The host was busy in the first round,** and during 0.7.0's calls in the second. These are the seconds that it withheld from the guest's cores:

| | 0.8.0 | 0.7.0 | `baseline` |
|---|---|---|---|
| during the programs | 55, 0, 1 | 1, 11, 1 | 136, 8, 0 |
| during the calls | 85, 1, 9 | 72, 109, 3 | 313, 4, 5 |

With delay, a round trip took 0.42 to 0.61 ms.

| Default, times the kernel | 0.8.0 | 0.7.0 | `baseline` | The kernel's seconds, beside 0.8.0 |
|---|---|---|---|---|
| imaging | 0.86, 1.26, 1.23 | 1.30, 1.34, 1.36 | 1.38, 1.07, 1.23 | 6.66, 4.57, 4.66 |
| suite | 3.0, 3.0, 2.90 | 8.9, 9.5, 9.9 | | 1.48, 1.56, 1.59 |
| table | 1.15, 0.98, 1.06 | 1.06, 1.06, 1.03 | 3.1, 2.70, 2.87 | 2.40, 2.39, 2.48 |
| ring | 1.40, 1.15, 1.10 | 2.31, 2.94, 2.50 | 2.14, 1.61, 1.76 | 1.42, 1.35, 1.41 |
| inversion | 1.41, 1.32, 1.34 | 4.9, 5.7, 4.9 | 2.04, 1.78, 1.78 | 0.79, 0.78, 0.77 |
| farm | 1.36, 1.31, 1.28 | 1.58, 1.66, 1.52 | 3.9, 2.25, 2.15 | 1.27, 1.11, 1.22 |
| transpose | 2.56, 2.70, 2.60 | 13, 15, 13 | 4.9, 4.8, 4.6 | 0.52, 0.46, 0.49 |
| pipeline | 5.3, 4.4, 4.4 | 12, 16, 13 | 13, 13, 13 | 0.45, 0.45, 0.47 |
| stencil3d | 5.5, 5.3, 5.3 | >57, >32, >61 | 28, 28, 26 | 0.32, 0.29, 0.29 |
| stencil2d | 7.3, 7.7, 7.2 | >9.3, >4.0, >11 | 38, 43, 48 | 0.30, 0.25, 0.27 |
| stencil-f | 13, 14, 13 | -, -, - | 34, 57, 52 | 0.26, 0.20, 0.23 |
| kirchhoff | 2.96, 2.55, 2.73 | | 1.81, 1.91, 1.89 | 0.41, 0.40, 0.38 |
| decon_service | 2.71, 2.23, 2.47 | | 2.45, 2.59, 2.71 | 0.29, 0.27, 0.27 |

The kernel's own time for `imaging` varies more than Keyspan's, which explains the ratios under 1. In seconds, 0.8.0 took 5.7, 5.8 and 5.7, 0.7.0 took 7.1, 7.7 and 6.9, and `baseline` 9.7, 7.2 and 6.1.

| Times the kernel | Lazy: 0.8.0 | 0.7.0 | With delay: 0.8.0 | 0.7.0 | `baseline` |
|---|---|---|---|---|---|
| imaging | 0.76, 1.20, 1.20 | 1.30, 1.15, 1.16 | 1.06, 1.35, 1.41 | | |
| suite | 2.88, 2.69, 2.73 | | 6.5, 4.0, 4.2 | 20, 28, 20 | |
| table | 1.18, 0.99, 1.08 | 1.10, 0.94, 1.05 | 1.21, 1.14, 1.17 | | |
| ring | 1.41, 1.14, 1.08 | 1.29, 1.37, 1.29 | 3.5, 3.1, 3.0 | 7.7, 8.8, 9.0 | 4.9, 5.5, 4.8 |
| inversion | 1.43, 1.27, 1.32 | 1.66, 1.49, 1.83 | 1.61, 1.52, 1.60 | | |
| farm | 1.40, 1.36, 1.28 | 1.38, 1.62, 1.45 | 2.21, 2.00, 1.82 | 2.81, >1.64, 2.61 | 5.1, 3.4, 3.4 |
| transpose | 2.00, 1.98, 2.06 | 3.2, 2.96, 3.5 | 3.4, 3.6, 3.5 | | |
| pipeline | 3.1, 2.54, 2.69 | | 11, 9.7, 9.1 | | |
| stencil3d | 1.58, 1.42, 1.50 | | 14, 12, 17 | | |
| stencil2d | 3.1, 3.1, 2.91 | | 18, 16, 20 | | |
| stencil-f | 2.35, 2.25, 2.21 | | 24, 27, 29 | | |
| stencil-30ms | 1.51, 1.50, 1.62 | | | | |
| kirchhoff | 1.14, 1.04, 1.15 | | | | |
| decon_service | 2.02, 1.65, 1.81 | | | | |

A call's cell has Keyspan's figure over its reference's: p50 in µs, or for `busy-set` thousands of calls a second.

| | 0.8.0 | 0.7.0 | `baseline` |
|---|---|---|---|
| handoff | 239/240, 168/243, 181/228 | 528/213, 655/303, 545/239 | 811/334, 528/226, 496/233 |
| with delay | 1622/1155, 1491/1073, 1483/1073 | 1647/1106, 1974/1270, 1720/1106 | 2130/1286, 1843/1049, 1868/1130 |
| msgrcv | 143/215, 129/151, 116/199 | 157/123, 221/184, 164/176 | 365/215, 261/174, 230/194 |
| with delay | 1171/1057, 1221/967, 1180/991 | 1212/987, 1532/1065, 1237/999 | 934/1114, 745/987, 831/934 |
| semop | 115/170, 105/228, 90/195 | 127/171, 140/236, 150/177 | 387/228, 268/186, 243/200 |
| with delay | 778/987, 795/1049, 750/1028 | 778/999, 1458/1180, 811/1073 | 963/1098, 807/983, 770/1004 |
| semop-floor | 123/74, 110/69, 96/56 | 120/69, 170/82, 123/63 | 268/85, 276/60, 255/67 |
| busy-set | 123/23, 142/29, 145/25 | 17/25, 15/25, 17/26 | 51/21, 95/29, 78/26 |
| with delay | 67/36, 72/36, 62/31 | 3.5/32, 2.6/28, 3.5/34 | 38/22, 57/41, 53/33 |

A load's cell has the share that was carried, `@`, and the worst p99 in ms. `!` means that some calls were dropped.

| | 0.8.0 | 0.7.0 | `baseline` |
|---|---|---|---|
| requests-16 | 1.00@74, 0.93@289, 0.91@457 | 0.70@1292, 0.49@1963!, 0.69@1393 | 0.38@2198!, 0.67@1485!, 0.58@1778! |
| with delay | 0.43@1963!, 0.70@1166, 0.70@1149 | 0.56@1778!, 0.34@2198!, 0.58@1686! | 0.28@2433!, 0.30@2382!, 0.32@2315! |
| requests-16x2 | 0.54@1720!, 0.51@1762!, 0.46@1921! | 0.37@2097!, 0.28@2332!, 0.35@2131! | 0.22@2483!, 0.31@2248!, 0.29@2315! |
| requests-150 | 0.30@2332!, 0.50@1720!, 0.46@1862! | 0.14@2785!, 0.19@2684!, 0.32@2382! | 0.04@3137!, 0.13@2902!, 0.11@2936! |
| mix-150 | 0.67@973!, 0.88@294, 0.88@310 | 0.28@2466!, 0.32@2382!, 0.32@2399! | -, 0.57@1552!, 0.56@1611! |

The bare kernel carried all of `requests` in every run, with p99 of at most 0.6 ms. Eight shards of Redis carried 0.45 to 0.61 of `mix`.

### More rows, on another guest

Here 0.8.0 is 73388a6f, and the order was `baseline`, 0.7.0, 0.8.0. The host withheld at most 1 s from a command in the first two rounds. In the third it withheld 66 s from `baseline`, 43 from 0.7.0 and 104 from 0.8.0.
Where a row of 0.8.0 ran on two guests, the manual has the median of all six runs.

| Times the kernel | 0.8.0 | 0.7.0 | `baseline` | The kernel's seconds, beside 0.8.0 |
|---|---|---|---|---|
| stencil-f | 12, 17, 13 | >64, >58, >38 | | 0.20, 0.15, 0.40 |
| infill | 1.69, 1.74, 1.98 | | 2.83, 2.44, 5.9 | 0.30, 0.30, 0.43 |
| semblance | 5.1, 4.9, 4.6 | | 5.2, 5.2, 5.0 | 0.74, 0.83, 1.35 |
| evolution | 9.0, 13, 6.7 | | 8.8, 8.7, 6.7 | 0.21, 0.21, 0.41 |
| horizon | 13, 12, 9.8 | | 17, 16, 12 | 0.17, 0.18, 0.33 |
| statics | 12, 12, 17 | | 37, 40, 37 | 0.32, 0.35, 0.35 |
| triggers | 60, 56, 46 | | 59, 59, 47 | 0.09, 0.09, 0.14 |
| kirchhoff, lazy | | 1.31, 1.39, 3.1 | | |
| suite, lazy with delay | 4.2, 4.3, 4.8 | | | 1.53, 1.55, 2.65 |

### Where 0.8.0 is slower

- **Than `baseline`:** `kirchhoff` takes 1.4 times as long, and so does a ready `msgrcv` with delay. `evolution` is probably slower too: its five quiet runs gave 9.0 to 13, against 8.7 and 8.8. `triggers`, `decon_service`, and `semop` with delay are level.
- **Than 0.7.0:** no row, by more than its runs differ. The median of the lazy `table` is 3% higher. So is the lazy `imaging`'s ratio, though its seconds are fewer.
- **Not compared:** the held-out and short programs on 0.7.0 with default settings, and seven of them on `baseline`.

## The other programs

This section and the later ones are of e3260ac9, on a guest of their own. Its host was quiet: it withheld at most 7 s during any command.

    bench/headline --compact --minutes 6.3 --columns default,lazy held-out short

| Times the kernel | Default | Lazy | The kernel's seconds |
|---|---|---|---|
| infill | 1.71, 1.80, 1.48 | 1.61, 1.86, 1.47 | 0.28, 0.26, 0.29 |
| kirchhoff | 2.62, 2.52, 2.40 | 1.10, 1.09, 1.03 | 0.40, 0.41, 0.41 |
| semblance | 4.6, 5.1, 4.8 | 3.3, 3.3, 3.2 | 0.82, 0.77, 0.82 |
| multiples | 10, 10, 10 | 10, 9.9, 11 | 0.41, 0.40, 0.42 |
| tomography | 13, 14, 14 | 3.7, 3.6, 3.8 | 0.19, 0.20, 0.19 |
| decon_service | 2.93, 2.68, 2.38 | 1.67, 1.83, 1.77 | 0.28, 0.28, 0.27 |
| evolution | 11, 9.0, 12 | 7.7, 6.9, 6.3 | 0.21, 0.22, 0.22 |
| kriging | 12, 12, 12 | 5.9, 6.1, 5.5 | 0.38, 0.38, 0.38 |
| horizon | 13, 12, 13 | 11, 12, 12 | 0.19, 0.18, 0.17 |
| statics | 14, 15, 14 | 13, 14, 14 | 0.33, 0.29, 0.30 |
| one_way | 15, 16, 13 | 10, 15, 8.9 | 0.06, 0.06, 0.07 |
| bricks | 23, 28, 24 | 17, 18, 17 | 0.16, 0.15, 0.16 |
| eikonal | 57, 43, 49 | 13, 9.4, 10 | 0.09, 0.12, 0.10 |
| triggers | 62, 61, 64 | 15, 15, 15 | 0.10, 0.09, 0.09 |
| binning | 87, 81, 82 | 42, 38, 42 | 0.16, 0.18, 0.16 |

## Time against nodes

`bench/scaling measure --repeats 1` ran three times, and `docs/scaling.txt` has the medians.

| Times the kernel | 2 nodes | 3 | 4 | 6 | 8 |
|---|---|---|---|---|---|
| imaging | 1.01, 1.04, 1.1 | 1.15, 1.17, 1.13 | 1.14, 1.12, 1.13 | 1.09, 1.28, 1.19 | 1.08, 1.07, 1.09 |
| suite | 4, 3.8, 4.1 | 2.96, 2.94, 3.1 | 3.1, 3.2, 2.93 | 2.63, 2.45, 2.55 | 2.41, 2.39, 2.5 |
| farm | 1.39, 1.41, 1.3 | 1.29, 1.28, 1.38 | 1.25, 1.29, 1.29 | 1.28, 1.3, 1.34 | 1.41, 1.35, 1.32 |
| transpose | 3.5, 3.8, 3.6 | 2.85, 3.3, 2.94 | 2.62, 2.64, 2.67 | 2.56, 2.4, 2.53 | 2.43, 2.49, 2.46 |
| stencil3d | 15, 15, 14 | 8, 8.8, 8.3 | 5.3, 5.4, 4.9 | 4.4, 4.5, 4.5 | 5.2, 4.6, 4.7 |

## Crashes

In `bench/survival`'s 20 trials, the suite survived 14 crashes, ended by SIGBUS in 5, and had finished before 1. An earlier build's counts were 7, 11 and 2. Twenty trials are few, and the two did not take turns.

| `bench/failover crash --runs 5` | A member | The leader |
|---|---|---|
| calls resume, ms | 241, 216, 255, 246, 272 | 419, 460, 489, 431, 384 |
| page misses resume | 258, 235, 303, 266, 313 | 433, 486, 489, 446, 431 |
| every shard has its copies | 468, 458, 548, 452, 618 | 609, 664, 723, 640, 667 |
| undo is applied | 3218, 3273, 3266, 3272, 3251 | 3589, 3609, 3630, 3609, 3556 |
| writers stop waiting | 3219, 3277, 3267, 3272, 3253 | 3591, 3612, 3642, 3612, 3557 |
| repair, MB/s | 1161, 1121, 908, 1260, 754 | 1358, 1282, 1058, 1253, 906 |
| other calls' p99, times the usual | 0.8, 2.2, 2.2, 1.1, 2.7 | 0.6, 4.7, 0.9, 1.2, 1.7 |
| that usual p99, ms | 5.9, 3.6, 3.7, 4.1, 3.0 | 6.5, 1.4, 4.9, 3.8, 3.8 |
| other callers that stalled 150 ms | 0, 0, 0, 0, 0 | 3, 0, 0, 0, 0 |

The history checker found no violation. Four of that script's own targets are **missed**: 1.5 and 2 s for writers, which wait out the lease; twice the usual p99; no stalled bystander; and half of a TCP stream's 3,708 MB/s for the repair.

## Starts, and crowded nodes

| `bench/spread --nodes 150 --workers 900`, in seconds | All started | Job done |
|---|---|---|
| with `--forks` | 4.80, 5.36, 5.69 | 13.25, 13.21, 15.47 |
| the same job on one node | 0.72, 0.71, 0.75 | 2.82, 2.94, 2.99 |
| and on the kernel | 0.10 | 0.35 |
| spread at `exec` | 3.57 | 12.60 |
| the same job on one node | 1.61 | 4.13 |
| and on the kernel | 0.17 | 0.42 |

In the case `attach-storm`, 300 processes on three nodes each open ten segments. **It still fails:** its last row should take at most 30 times the kernel's time.

| For each segment, a process | Seconds | The kernel's | Times that |
|---|---|---|---|
| takes a lock | 0.17, 0.19, 0.17 | 0.016, 0.022, 0.021 | 10, 9, 8 |
| attaches | 0.39, 0.48, 0.42 | 0.014, 0.010, 0.014 | 28, 48, 30 |
| does both | 1.30, 1.50, 1.28 | 0.031, 0.032, 0.030 | 42, 47, 43 |
| and stores a word | 1.93, 2.15, 1.88 | 0.035, 0.040, 0.034 | 55, 54, 55 |

| `bench/run --nodes 4 --seconds 2 --on keyspan` | Times the full load |
|---|---|
| `requests` | 0.77@994, 0.78@935, 0.75@998 |
| `mix --multiplier 2` | 1.31@1191!, 1.34@1007, 1.33@1091! |

In one run, 1,000 processes of one node read a model of 1 GB in 23.0 s, against 16.6 s on the kernel. A bystander's pair of `semop` calls took 6.9 ms at p50, and 194 ms at worst.
The agent's loop was busy for 21.8 s. No process was killed, but the agents logged one line about a suspicion, which was not looked into.

## What the last fixes cost

The [fixes for chance failures](../decisions/finding-chance-failures.md) lie between dd576015 and f4a9d1de. The two took turns on a quiet guest, and no row is slower by more than its runs differ.

| Times the kernel | dd576015 | f4a9d1de |
|---|---|---|
| imaging | 1.16, 1.12, 1.10 | 1.12, 1.16, 1.13 |
| suite | 2.85, 2.83, 2.89 | 2.67, 2.92, 3.00 |
| table | 1.06, 0.96, 1.04 | 1.07, 1.05, 1.06 |
| ring | 1.09, 1.08, 1.11 | 1.18, 1.09, 1.13 |
| inversion | 1.37, 1.25, 1.41 | 1.34, 1.43, 1.36 |
| farm | 1.30, 1.32, 1.32 | 1.34, 1.28, 1.34 |
| transpose | 2.78, 2.71, 2.56 | 2.56, 2.55, 2.68 |
| pipeline | 4.8, 4.6, 4.9 | 5.1, 4.5, 4.2 |
| stencil3d | 5.0, 5.2, 5.3 | 5.1, 4.8, 5.2 |
| stencil2d | 8.8, 8.8, 7.3 | 8.1, 7.5, 7.6 |
| stencil-f | 11, 12, 10 | 9.7, 12, 11 |
| suite, with delay | 4.0, 4.0, 4.1 | 3.9, 3.9, 4.3 |
| ring, with delay | 3.2, 3.2, 3.0 | 2.93, 3.4, 2.83 |
| farm, with delay | 1.88, 1.79, 2.22 | 2.19, 1.96, 2.00 |

| Keyspan over the peer | dd576015 | f4a9d1de |
|---|---|---|
| handoff, µs | 164/262, 147/232, 156/206 | 150/227, 145/231, 157/262 |
| msgrcv, µs | 125/185, 123/133, 123/150 | 113/161, 113/163, 139/170 |
| semop, µs | 86/199, 88/166, 89/238 | 84/170, 82/169, 98/158 |
| busy-set, thousands a second | 131/25, 152/25, 157/27 | 145/25, 153/25, 146/25 |

With delay, plain TCP's round trip was 501 to 531 µs beside the later commit, and 434 to 448 beside the earlier. We did not find why.
