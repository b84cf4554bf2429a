# The headline table after the lazy rule and the optimised agent

Two builds took turns on a KVM guest with 32 idle AMD EPYC cores and Linux 6.18. *Before* is 88323020, and *after* is 555c42a3, built as `make` builds it. A cell has all three runs, in order.
0.7.0's figures come from [an earlier run](headline-of-three-builds.md), where `>N` was cut off at N times. [A first attempt](headline-of-the-optimised-agent.md) failed, and has single runs of the other rows.

    bench/headline --compact --minutes 1.9 --columns default,lazy imaging suite ring farm transpose pipeline stencil3d stencil2d stencil-f

| Default, times the kernel | 0.7.0 | Before | After | Goal |
|---|---|---|---|---|
| imaging | 1.33, 1.34, 1.29 | 1.10, 1.04, 1.10 | 0.95, 1.12, 1.04 | 1.05 |
| suite | >6.8, >7.4, >7.3 | 4.6, 5.3, 5.1 | 4.4, 3.4, 3.9 | 1.5 |
| ring | >2.4, >2.4, >2.4 | 1.21, 1.31, 1.24 | 1.22, 1.11, 1.10 | 1.3 |
| farm | 1.58, 1.47, 1.66 | 1.45, 1.54, 1.49 | 1.37, 1.34, 1.27 | 1.3 |
| transpose | >5.7, >6.4, >6.0 | 2.91, 2.85, 2.86 | 2.64, 2.25, 2.53 | 2 |
| pipeline | >5.5, >6.5, >6.2 | 6.0, 5.9, 5.6 | 5.0, 5.6, 5.0 | 3 |
| stencil3d | >6.5, >10, >7.2 | 6.8, 6.7, 4.7 | 5.6, 6.0, 5.3 | 3 |
| stencil2d | >10, >13, >11 | 12, 13, 10 | 7.6, 6.5, 7.7 | 4 |
| stencil-f | >11, >13, >12 | 12, 19, 14 | 12, 13, 10 | 7 |

| Lazy, times the kernel | 0.7.0 | Before | After | Goal |
|---|---|---|---|---|
| imaging | 1.34, 1.17, 1.12 | 1.03, 0.96, 1.05 | 0.96, 1.19, 1.03 | |
| suite | 5.8, 6.1, 6.3 | 4.1, 5.5, 4.8 | 4.2, 2.65, 3.8 | 1.3 |
| ring | 1.39, 1.28, 1.32 | 1.22, 1.17, 1.26 | 1.31, 1.11, 1.10 | 1.3 |
| farm | 1.77, 1.44, 1.58 | 1.42, 1.50, 1.47 | 1.43, 1.36, 1.27 | 1.3 |
| transpose | 3.5, 3.6, 4.4 | 2.13, 2.22, 2.24 | 2.10, 2.14, 1.94 | 1.8 |
| pipeline | >5.3, 5.4, 5.8 | 3.9, 3.8, 4.0 | 2.94, 2.92, 2.94 | 2 |
| stencil3d | >6.9, >10, >7.1 | 9.2, 12, 6.3 | 1.66, 1.43, 1.49 | 1.5 |
| stencil2d | >10, >12, >11 | 12, 14, 12 | 3.0, 2.70, 3.4 | 2 |
| stencil-f | >11, >13, >11 | 17, 24, 19 | 2.61, 2.49, 2.19 | 3 |

The lazy stencils gained four to eight times. With default settings most rows gained a tenth to a third, and only `imaging` and `ring` meet their goals.
The changes of `imaging`, and of the 3D and Fortran stencils with default settings, are within the earlier build's range. The kernel's own time for `imaging` ranged from 4.7 to 6.1 s, which explains the ratios under 1.

## Calls, and the suite with delay

The same builds took turns again. The host became busy from the fourth of the six runs on, so only each build's first run is clean, and the earlier build's second. `requests` with delay did not finish in its time.

    bench/headline --compact --minutes 0.5 --columns delay suite
    bench/headline --compact --minutes 0.65 handoff msgrcv requests-16

| | Before | After | Goal |
|---|---|---|---|
| suite with delay, times the kernel | 7.6, 6.9, >5.4 | 5.9, 6.7, >5.1 | 2.5 |
| handoff, times the peer | 1.91, 1.77, 1.85 | 0.79, 1.42, 0.86 | 0.5 |
| the same with delay | 1.53, 1.59, 1.75 | 1.38, 1.44, 1.51 | |
| msgrcv, times the peer | 1.40, 0.99, 0.92 | 0.81, 1.09, 0.92 | 0.75 |
| the same with delay | 1.28, 1.39, 1.79 | 1.33, 1.49, 1.56 | |
| `requests` on 16 nodes, share of the load | 0.79, 0.69, unfinished | 0.86, unfinished, not tried | 1 |
