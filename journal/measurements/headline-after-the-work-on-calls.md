# The headline table after the work on calls and pages

Two builds took turns on a KVM guest with 32 AMD EPYC cores and Linux 6.18. *Before* is 64ecd062, and *after* is d5e4e3e5, both with the agent that `make` builds. A cell has all three runs, in order.
`>N` was cut off at N times, and `-` was not tried for lack of time. No answer was wrong.

**The host was busy, so only the third pair of runs is a fair comparison.** The guest's cores waited 1,000, 331 and 45 s for it in the runs before, and 921, 50 and 59 s in those after. A run took 131 to 206 s.
The second pair favours the later build.

    cmake -S . -B build -G Ninja -DKEYSPAN_AGENT=optimised && ninja -C build benchmarks
    bench/headline --compact --minutes 1.83 --columns default,lazy suite stencil3d stencil2d stencil-f transpose pipeline
    bench/headline --compact --minutes 1.67 --columns default imaging table ring inversion farm
    bench/headline --compact --minutes 0.63 --columns delay suite
    bench/headline --compact --minutes 1.17 --columns default handoff msgrcv semop busy-set requests-16
    bench/run requests --nodes 4 --seconds 2 --on keyspan --seed 223 --timeout 15 --json
    bench/headline --compact --minutes 0.75 --columns default requests-150
    bench/headline --compact --minutes 0.75 --columns default mix-150

## Programs, as times the kernel

| Default | Before | After | Goal | The kernel's seconds: before | After |
|---|---|---|---|---|---|
| imaging | 1.27, 1.08, 1.15 | 1.33, 1.18, 1.14 | 1.05 | 8.99, 6.88, 5.78 | 8.28, 5.21, 5.18 |
| suite | 4.6, 4.2, 3.5 | 5.0, 3.5, 2.61 | 1.5 | 3.96, 2.62, 1.75 | 3.09, 1.81, 1.68 |
| table | 1.34, 1.18, 1.07 | 1.45, 1.05, 1.11 | 1.3 | 3.59, 2.80, 2.35 | 3.38, 2.36, 2.39 |
| ring | 2.71, 1.34, 1.27 | 2.52, 1.12, 1.39 | 1.3 | 2.53, 1.62, 1.35 | 2.41, 1.37, 1.31 |
| inversion | 1.32, 1.18, 1.26 | 1.12, 1.38, 1.54 | 1.3 | 1.52, 0.95, 0.77 | 1.74, 0.76, 0.79 |
| farm | 2.81, 1.69, 1.37 | 3.1, 1.27, 1.32 | 1.3 | 1.76, 1.29, 1.19 | 1.65, 1.16, 1.31 |
| transpose | 3.3, 2.28, 2.62 | 3.9, 2.68, 2.85 | 2 | 1.04, 0.72, 0.49 | 1.13, 0.46, 0.47 |
| pipeline | 6.1, 5.8, 4.7 | 6.4, 5.0, 5.0 | 3 | 0.85, 0.47, 0.46 | 0.96, 0.43, 0.46 |
| stencil3d | 8.6, 6.1, 5.3 | 7.4, 5.3, 5.1 | 3 | 0.61, 0.33, 0.28 | 0.60, 0.28, 0.32 |
| stencil2d | 12, 11, 8.9 | 12, 8.7, 8.3 | 4 | 0.54, 0.28, 0.21 | 0.44, 0.21, 0.26 |
| stencil-f | 19, 14, 13 | 13, 13, 13 | 7 | 0.37, 0.27, 0.18 | 0.44, 0.19, 0.21 |
| suite, with delay | >6.7, 5.6, 6.4 | 6.5, 4.7, 4.4 | 2.5 | 3.23, 1.94, 1.59 | 3.24, 1.55, 1.87 |

With delay, a round trip took 780, 454 and 445 µs before, and 723, 440 and 474 µs after.

| Lazy | Before | After | Goal |
|---|---|---|---|
| suite | 3.6, 3.7, 3.2 | 4.7, 2.68, 2.88 | 1.3 |
| transpose | 2.24, 1.87, 1.88 | 2.48, 2.03, 2.10 | 1.8 |
| pipeline | 4.6, 3.7, 2.87 | 4.4, 3.00, 3.4 | 2 |
| stencil3d | 2.49, 1.67, 1.69 | 1.91, 1.65, 1.71 | 1.5 |
| stencil2d | 2.61, 4.1, 4.0 | 4.1, 4.1, 3.3 | 2 |
| stencil-f | 2.72, 2.30, 2.48 | 1.82, 2.50, 2.59 | 3 |

## Three programs again, on a quiet host

These looked slower above, so the builds took three more turns on a fresh guest, with three runs in each turn. The cores waited under 0.2 s in each.

    bench/headline --compact --minutes 0.6 --columns default inversion transpose pipeline

| Default | Before | Median | After | Median |
|---|---|---|---|---|
| inversion | 1.32, 1.47, 1.37, 1.37, 1.39, 1.45, 1.38, 1.51, 1.38 | 1.38 | 1.36, 1.47, 1.46, 1.46, 1.30, 1.34, 1.40, 1.31, 1.40 | 1.40 |
| transpose | 2.67, 2.97, 2.52, 2.71, 2.77, 2.69, 2.72, 2.89, 2.56 | 2.71 | 2.39, 2.49, 2.53, 2.52, 2.74, 3.0, 2.69, 2.54, 2.65 | 2.54 |
| pipeline | 4.7, 4.9, 5.1, 5.0, 5.1, 4.9, 5.1, 4.9, 5.7 | 5.0 | 4.8, 4.9, 4.7, 4.7, 5.1, 5.1, 4.6, 4.8, 4.9 | 4.8 |

## Calls

| | Before | After | Times the peer: before | After | Goal |
|---|---|---|---|---|---|
| handoff, p50 in µs | 322, 177, 169 | 247, 155, 170 | 0.93, 0.67, 0.69 | 0.78, 0.67, 0.74 | 0.5 |
| msgrcv | 210, 140, 126 | 184, 130, 147 | 0.91, 0.81, 0.92 | 0.60, 0.84, 0.74 | 0.75 |
| semop | 153, 113, 111 | 133, 93, 102 | 0.62, 0.57, 0.63 | 0.58, 0.36, 0.57 | |
| busy-set, thousands of calls a second | 59, 103, 115 | 45, 138, 124 | 3.57, 3.88, 4.71 | 2.57, 6.02, 5.51 | 4 |

Each load's goal is 1. `!` means that some calls were dropped.

| Share of the load | Before | After | Worst p99 in seconds: before | After |
|---|---|---|---|---|
| `requests` on 4 nodes | -, 0.42!, 0.46! | 0.26!, 0.85, 0.79 | -, 2.1, 2.0 | 2.4, 0.61, 0.88 |
| requests-16 | 0.18!, 0.66!, 0.80 | 0.29!, 0.91, 0.84 | 2.7, 1.5, 0.97 | 2.4, 0.39, 0.73 |
| requests-150 | -, 0.29!, 0.34! | -, 0.46!, 0.49! | -, 2.3, 2.2 | -, 1.9, 1.8 |
| mix-150 | -, 0.70, 0.79 | -, 0.85, 0.80 | -, 0.82, 0.60 | -, 0.40, 0.60 |

## What it shows

- **Better:** `requests` on 4 and 150 nodes, the suite with and without delay, and by less `semop` and the busy set.
- **Perhaps worse:** the lazy `transpose` was a tenth slower in each pair, and was not run again. [An earlier build](headline-after-the-lazy-rule.md) gave 1.94 to 2.14, which covers the two quieter runs after.
- The three programs that were run again are no slower. The other rows changed by less than their runs differ.
- By their medians, only `table`, the lazy `stencil-f`, `msgrcv` and the busy set meet their goals.

## A second look at lazy transpose

It has not slowed. 64ecd062 and 9ee3d569 took four more turns each, with the optimised agent. The host was busy only in the first turn, which for the lazy rows is the first two figures.

    bench/headline --compact --minutes 0.3 --columns lazy transpose pipeline    # twice
    bench/headline --compact --minutes 0.4 --columns default suite

| Times the kernel | Before | After |
|---|---|---|
| lazy transpose | 2.34, 2.33, 2.14, 2.14, 2.00, 1.99, 2.00, 1.92 | 1.76, 2.92, 1.92, 2.06, 1.98, 1.83, 2.20, 2.01 |
| lazy pipeline | 4.7, 3.9, 2.83, 2.96, 2.67, 2.63, 2.79, 2.78 | 2.47, 4.4, 2.54, 2.41, 2.54, 2.33, 2.48, 2.40 |
| suite | 6.2, 3.4, 3.2, 3.5 | 3.4, 2.70, 2.66, 2.73 |

The gains cost processor time: a whole turn's median rose from 213 s to 271.
