# The headline table for the optimised agent, which stopped under load

**1123c7fa gave no medians: in all three runs, its programs were killed with "the agent is stopping".** The cause was [padding that Clang's build left unset](../bugs/padding-stops-agent.md), which is now fixed.

Two builds took turns on a KVM guest with 32 AMD EPYC cores. *Before* is 88323020, with the plain agent. *After* is 1123c7fa, with [the agent that `make` builds](../decisions/an-optimised-agent.md).
So these runs cannot tell the compiler's part from that of the commits in between. The peer is Debian's Redis.

    cmake -S . -B build -G Ninja -DKEYSPAN_AGENT=optimised && ninja -C build benchmarks
    bench/headline --compact --minutes 2.6 --columns default,lazy jobs kernels stencils kirchhoff
    bench/headline --compact --minutes 0.8 --columns delay suite ring farm
    bench/headline --compact --minutes 2 calls load crowd

The host was busy. The guest's cores waited 80, 654 and 251 s for it in the runs before, and 3, 190 and 313 s in those after.

## What failed

| Run of 1123c7fa | What happened |
|---|---|
| 1 | Stopped after 480 s, with no table. The programs of `imaging`, `table` and `ring` had been killed, with default settings. |
| 2 | The same, for `imaging`, `ring`, `inversion` and `farm`. |
| 3 | Nine of the twelve default cells failed, and so did `ring` with delay. No lazy cell failed, and no row of calls. |

Only the last 2,000 characters of each run's output were kept, so the reasons for most of the third run's failures are unknown. No cell of 88323020 failed.

## Programs, as times the kernel

A cell has its runs in order, and *after* has only the third. `>N` was cut off at N times, and `-` was not tried or gave no bound. 0.7.0's figures come from [an earlier run](headline-of-three-builds.md).

| Default | 0.7.0 | Before | After | Goal |
|---|---|---|---|---|
| imaging | 1.33, 1.34, 1.29 | 1.11, 1.46, 1.22 | **failed** | 1.05 |
| suite | >6.8, >7.4, >7.3 | 4.3, >5.5, 8.1 | **failed** | 1.5 |
| table | 1.08, 1.10, 1.07 | 1.11, 1.10, 1.30 | 1.00 | 1.3 |
| ring | >2.4, >2.4, >2.4 | 1.42, 2.18, 2.67 | **failed** | 1.3 |
| inversion | >4.0, >4.2, >4.1 | 1.53, 1.72, 1.73 | 1.40 | 1.3: **missed** |
| farm | 1.58, 1.47, 1.66 | 1.55, 1.68, 2.17 | 1.29 | 1.3 |
| transpose | >5.7, >6.4, >6.0 | 3.4, 3.2, 3.5 | **failed** | 2 |
| pipeline | >5.5, >6.5, >6.2 | 6.3, 6.3, 6.4 | **failed** | 3 |
| stencil3d | >6.5, >10, >7.2 | 9.0, 6.7, 7.6 | **failed** | 3 |
| stencil2d | >10, >13, >11 | 13, 14, 21 | **failed** | 4 |
| stencil-f | >11, >13, >12 | 20, 18, 17 | **failed** | 7 |
| kirchhoff | >2.9, >3.5, >3.3 | 4.9, -, 3.7 | **failed** | 4 |

| Lazy | 0.7.0 | Before | After | Goal |
|---|---|---|---|---|
| imaging | 1.34, 1.17, 1.12 | 1.12, 2.46, 1.23 | 1.06 | |
| suite | 5.8, 6.1, 6.3 | 4.2, 2.78, 5.5 | 3.1 | 1.3: **missed** |
| table | 1.09, 1.08, 1.05 | 1.13, 1.21, 1.26 | 1.00 | 1.3 |
| ring | 1.39, 1.28, 1.32 | 1.36, 1.26, 2.34 | 1.14 | 1.3 |
| inversion | 1.63, 1.60, 1.95 | 1.49, 1.73, 1.62 | 1.37 | 1.3: **missed** |
| farm | 1.77, 1.44, 1.58 | 1.54, 1.47, 1.98 | 1.30 | 1.3 |
| transpose | 3.5, 3.6, 4.4 | 2.30, 2.65, 2.38 | 2.27 | 1.8: **missed** |
| pipeline | >5.3, 5.4, 5.8 | 4.2, 4.1, 4.1 | 2.78 | 2: **missed** |
| stencil3d | >6.9, >10, >7.1 | 13, 8.9, 8.4 | 1.57 | 1.5: **missed** |
| stencil2d | >10, >12, >11 | 14, 15, 16 | 3.1 | 2: **missed** |
| stencil-f | >11, >13, >11 | 21, >12, 17 | 2.77 | 3 |
| stencil-30ms | >3.0, >3.8, >2.6 | 11, -, 11 | 1.37 | 1.2: **missed** |
| kirchhoff | 1.42, 1.31, 1.62 | 1.50, -, 1.29 | 1.19 | 2.5 |

The suite's 2.78 flatters it: in that run the kernel took 5.3 s, against 1.7 and 2.1 in the others.

| With delay | 0.7.0 | Before | After | Goal |
|---|---|---|---|---|
| suite | 22, 20, 20 | 7.4, 6.7, 6.2 | **>16** | 2.5: **missed** |
| ring | 9.1, 8.1, 8.5 | 3.00, 3.6, 3.5 | **failed** | |
| farm | 2.84, 2.52, 2.68 | 2.39, 2.30, 2.38 | - | |

With delay, a round trip took 0.44 to 0.63 ms.

## Calls

The first five rows are ratios to the peer or the floor, and for `busy-set` more is better. The last four are the share of the load that was held. **Only `busy-set` met its goal,** and only without delay.

| | 0.7.0 | Before | After | With delay: 0.7.0 | Before | After | Goal |
|---|---|---|---|---|---|---|---|
| handoff | 2.52, 2.35, 2.38 | 2.06, 2.30, 1.98 | 0.77 | 1.50, 1.56, 1.61 | 1.56, 1.73, 1.54 | 1.56 | 0.5 |
| msgrcv | 0.96, 0.71, 0.87 | 0.92, 0.89, 1.18 | 0.86 | 1.32, 1.20, 1.35 | 1.32, 1.83, 1.33 | 1.52 | 0.75 |
| semop | 0.88, 0.63, 0.66 | 0.80, 0.75, 0.81 | 0.67 | 0.78, 0.83, 0.81 | 0.80, 1.07, 0.86 | 0.88 | |
| semop-floor | 2.03, 2.21, 1.85 | 1.87, 2.23, 2.11 | 1.99 | | | | 1.25 |
| busy-set | 0.60, 0.53, 0.61 | 3.61, 5.70, 3.60 | 4.16 | 0.10, 0.13, 0.11 | 1.81, 1.14, 1.67 | 1.92 | 4 |
| requests-16 | 0.64, 0.71, 0.67 | 0.64, 0.26, 0.71 | 0.56 | 0.59, 0.60, 0.60 | 0.59, 0.57, 0.57 | 0.24 | 1 |
| requests-16x2 | 0.34, 0.33, 0.35 | 0.33, 0.35, 0.36 | 0.27 | | | | 1 |
| requests-150 | 0.25, 0.31, 0.34 | 0.20, 0.06, 0.24 | 0.17 | | | | 1 |
| mix-150 | 0.26, 0.33, 0.35 | 0.39, -, 0.38 | 0.54 | | | | 1 |

| Keyspan's own figure | Before | After | With delay: before | After |
|---|---|---|---|---|
| handoff, p50 in µs | 514, 565, 485 | 268 | 1,704, 2,425, 1,729 | 1,876 |
| msgrcv | 170, 156, 189 | 201 | 1,237, 2,146, 1,245 | 1,753 |
| semop | 145, 153, 146 | 168 | 786, 1,335, 864 | 913 |
| busy-set, thousands of calls a second | 92, 91, 92 | 80 | 56, 24, 55 | 52 |

## What it shows

One run on a busy host settles little.

- **Worse:** every cell that failed, the suite and `requests-16` with delay, and `requests-16x2`. `semop`, `msgrcv` and the busy set were slower too, but so was the peer beside the first two.
- **Better by more than the earlier range:** the lazy stencils, `pipeline` and `table`, `inversion`, `handoff` without delay, and `mix-150`.
- The other rows changed by about that range or less.

## Single runs of the other programs

These are of 2e6068ba with the plain agent, as times the kernel. The goals are 4 and 2.5 for the first four, and 15 and 5 for the rest. Figures that miss them are bold.

| | Default | Lazy |
|---|---|---|
| infill | 1.73 | 1.57 |
| multiples | **12** | **13** |
| semblance | **6.3** | **4.1** |
| tomography | **19** | **4.2** |
| bricks | **27** | **21** |
| evolution | 9.2 | **7.6** |
| horizon | 14 | **14** |
| kriging | 13 | **6.6** |
| one_way | 15 | **9.2** |
| binning | **100** | **48** |
| decon_service | 2.70 | 1.98 |
| eikonal | **70** | **15** |
| statics | 15 | **15** |
| triggers | **64** | **21** |
