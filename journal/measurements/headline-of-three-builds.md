# The headline table for `baseline`, 0.7.0 and the build with latches

Each build ran the same programs, which have real code's signal handlers, on a KVM guest with 32 idle AMD EPYC cores. The three builds are `baseline` (9f4b502f), 0.7.0 (aab8a41f) and a50cae38, called *now*.
The last two took turns on one machine. `baseline` ran on another, whose host was busy during the second run. A cell has all three runs, in order.

    KEYSPAN_BUILD=BUILD bench/headline --compact --minutes 4.6    # for baseline: --minutes 5.5 --any-home

`>N` is a run that had used its share of the time at N times the kernel's, and `-` one that gave no bound or was not tried. The peer is Debian's Redis. [bench/README.md](../../bench/README.md#the-headline-table) explains the rows.

## Programs, as times the kernel

| | `baseline` | 0.7.0 | Now | 0.7.0, lazy | Now, lazy |
|---|---|---|---|---|---|
| imaging | 1.09, 1.10, 1.05 | 1.33, 1.34, 1.29 | 1.09, 1.12, 1.04 | 1.34, 1.17, 1.12 | 1.12, 1.08, 1.00 |
| suite | cannot spread | >6.8, >7.4, >7.3 | 5.0, 4.5, 4.5 | 5.8, 6.1, 6.3 | 4.6, 4.5, 4.7 |
| table | 2.45, 2.86, 2.71 | 1.08, 1.10, 1.07 | 1.05, 1.10, 1.06 | 1.09, 1.08, 1.05 | 1.08, 1.05, 1.07 |
| ring | 1.51, 1.76, 1.56 | >2.4, >2.4, >2.4 | 1.23, 1.28, 1.28 | 1.39, 1.28, 1.32 | 1.22, 1.26, 1.26 |
| inversion | 1.66, 1.69, 1.74 | >4.0, >4.2, >4.1 | 1.46, 1.59, 1.59 | 1.63, 1.60, 1.95 | 1.50, 1.55, 1.57 |
| farm | 2.29, 2.17, 2.17 | 1.58, 1.47, 1.66 | 1.55, 1.49, 1.52 | 1.77, 1.44, 1.58 | 1.49, 1.49, 1.46 |
| transpose | 3.5, 3.4, 4.1 | >5.7, >6.4, >6.0 | 3.2, 3.4, 3.3 | 3.5, 3.6, 4.4 | 2.25, 2.59, 2.46 |
| pipeline | 12, >12, 12 | >5.5, >6.5, >6.2 | 5.4, 5.9, 5.9 | >5.3, 5.4, 5.8 | 3.8, 4.0, 4.0 |
| stencil3d | 23, 22, 27 | >6.5, >10, >7.2 | 6.5, 7.3, 7.0 | >6.9, >10, >7.1 | 9.2, 10, 9.0 |
| stencil2d | >35, >28, >39 | >10, >13, >11 | 14, 14, 14 | >10, >12, >11 | 15, >15, 15 |
| stencil-f | >35, >29, >41 | >11, >13, >12 | 16, 19, 18 | >11, >13, >11 | 16, >19, 19 |
| stencil-30ms | | | | >3.0, >3.8, >2.6 | >6.8, >5.0, >5.3 |
| infill | 2.26, 2.71, 2.59 | -, -, - | 1.87, >2.1, 1.98 | -, -, - | 1.69, >1.9, 1.86 |
| kirchhoff | 1.79, 1.82, 1.75 | >2.9, >3.5, >3.3 | 3.3, 3.7, 3.8 | 1.42, 1.31, 1.62 | 1.22, 1.32, 1.30 |
| multiples | >16, >12, >15 | >3.3, >3.8, >2.9 | >7.1, >4.9, >5.0 | >3.4, >3.6, >2.9 | >6.8, >4.7, >4.8 |
| semblance | 5.4, 5.1, 5.3 | >1.8, >1.9, >1.5 | >3.1, >2.2, >2.3 | >1.8, >1.9, >1.5 | >3.0, >2.1, >2.2 |
| tomography | 31, >25, 26 | >6.4, >7.2, >5.0 | >11, >7.5, >7.8 | >6.6, >7.2, >5.1 | 7.0, >6.8, 6.4 |
| bricks | 30, >30, 28 | >1.8, >7.5, >1.5 | >4.4, >2.1, >9.7 | >1.7, >7.5, >1.6 | >4.2, >2.0, >9.2 |
| evolution | 9.4, 9.4, 10 | >6.3, >6.8, >5.9 | >8.4, >6.2, >6.6 | >6.4, >6.9, >5.8 | >8.1, >6.4, >6.6 |
| horizon | 16, 15, 15 | >5.9, >6.9, >4.9 | >7.6, >5.5, >5.7 | >6.2, >7.1, >5.0 | >7.6, >5.7, >6.1 |
| kriging | >15, >12, >14 | >2.2, >2.2, >1.4 | >3.7, >3.4, >3.6 | >1.9, >2.0, >1.4 | >3.5, >3.3, >3.5 |
| one_way | 24, 30, 39 | >19, >22, >17 | >20, >21, 19 | >19, >22, >17 | 16, 17, 15 |
| binning | >22, >29, >36 | -, >7.8, - | >8.4, >8.5, >8.8 | -, >7.8, - | >8.4, >8.6, >8.8 |
| decon_service | 2.53, 2.21, 2.69 | -, -, - | 2.89, 2.94, 2.75 | -, -, - | 2.21, 2.30, 2.14 |
| eikonal | >62, >50, >53 | -, -, - | >13, >11, >14 | -, -, - | >14, >11, >14 |
| statics | >17, >14, >16 | -, -, - | >1.4, -, >1.7 | -, -, - | >2.8, -, >2.8 |
| triggers | >52, >47, 58 | -, -, - | >15, -, - | -, -, - | >15, -, - |

With delay, a round trip took 0.43 to 0.65 ms. `baseline`, which has no lazy columns to run, had time for these:

| With delay | `baseline` |
|---|---|
| imaging | 1.38, 0.95, 1.31 |
| inversion | 1.91, 1.74, 1.87 |
| transpose | 5.5, 4.9, 5.7 |
| infill | 3.9, 3.6, 4.2 |
| kirchhoff | 2.9, 3.1, 3.0 |

A later run of `bench/headline --columns delay suite ring farm --minutes 1.1` had 0.7.0 and 07b87b59 take turns.

| With delay | 0.7.0 | 07b87b59 |
|---|---|---|
| suite | 22, 20, 20 | 6.9, 7.0, 7.6 |
| ring | 9.1, 8.1, 8.5 | 3.4, 3.3, 3.1 |
| farm | 2.84, 2.52, 2.68 | 2.43, 2.79, 2.56 |

## Calls

The first five rows are ratios to the peer or the floor. For `busy-set` more is better. The last four are the share of the load that was held.

| | `baseline` | 0.7.0 | Now | With delay: `baseline` | 0.7.0 | Now |
|---|---|---|---|---|---|---|
| handoff | 2.62, 2.23, 2.60 | 2.52, 2.35, 2.38 | 1.96, 2.06, 1.99 | 1.63, 1.83, 1.56 | 1.50, 1.56, 1.61 | 1.55, 1.58, 1.65 |
| msgrcv | 1.54, 1.49, 1.95 | 0.96, 0.71, 0.87 | 1.40, 1.10, 0.97 | 0.81, 0.69, 0.82 | 1.32, 1.20, 1.35 | 1.26, 1.30, 1.92 |
| semop | 1.15, 1.06, 1.07 | 0.88, 0.63, 0.66 | 0.76, 0.67, 0.62 | 0.80, 0.81, 0.80 | 0.78, 0.83, 0.81 | 0.84, 0.79, 1.10 |
| semop-floor | 3.56, 3.31, 3.66 | 2.03, 2.21, 1.85 | 1.91, 1.92, 1.86 | | | |
| busy-set | 3.42, 2.81, 3.60 | 0.60, 0.53, 0.61 | 3.77, 3.71, 3.86 | 1.86, 1.61, 1.64 | 0.10, 0.13, 0.11 | 1.67, 1.68, 2.05 |
| requests-16 | 0.59, 0.31, 0.62 | 0.64, 0.71, 0.67 | 0.75, 0.68, 0.63 | 0.32, 0.16, 0.32 | 0.59, 0.60, 0.60 | 0.58, 0.56, 0.56 |
| requests-16x2 | 0.29, 0.12, 0.29 | 0.34, 0.33, 0.35 | 0.36, 0.38, 0.30 | | | |
| requests-150 | 0.10, 0.06, 0.09 | 0.25, 0.31, 0.34 | 0.34, 0.29, 0.27 | | | |
| mix-150 | 0.54, 0.36, 0.54 | 0.26, 0.33, 0.35 | 0.54, 0.46, 0.45 | | | |

`msgrcv` took 156, 170 and 165 µs on 0.7.0, and 171, 181 and 171 now. The rest of that row's change is the peer's, whose time ranged from 122 to 241 µs.

## What it shows

- Latches undo 0.7.0's loss beside handlers, and the busy set is back at `baseline`'s rate.
- Two figures are a little worse than 0.7.0's: a ready `msgrcv` by 4%, and `requests` with delay by 7%. The second is probably the [waker's wait for a look](../decisions/waker-waits-for-the-look.md). Neither was traced.
- `kirchhoff` takes twice `baseline`'s time, and lazy segments do not help a stencil at all.
- **Five minutes are too few for the whole table at this speed.** The slow rows use their shares up, so the last two builds got no figure with delay, and most short programs got only a bound. Choose rows, or give `--minutes 13`.
