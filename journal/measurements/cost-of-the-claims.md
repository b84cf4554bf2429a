# What claims and stricter proofs cost

0.6.0 (048d340b) and f0478278 took turns, three times each, on an idle guest with 32 AMD EPYC cores. The newer commit has the fixes to calls, proofs, waits and snapshots. It lacks those to the ends of processes, lazy saves and the agent's loop.

    bench/run semop msgsnd handoff-safe --on keyspan --seconds 1 --seed 223
    bench/programs/run table ring farm transpose pipeline stencil-fortran --seed 223 --length 0.3

| p50, µs | 0.6.0 | f0478278 |
|---|---|---|
| `semop` | 117, 134 | 162, 123 |
| `msgsnd` | 115, 137 | 159, 119 |
| `msgrcv` | 104, 122 | 189, 145 |
| a message to a blocked receiver | 451, 475, 455 | 635, 553 |

| Times the kernel | 0.6.0 | f0478278 |
|---|---|---|
| table | 1.46, 1.53, 1.47 | 1.43, 1.48, 1.45 |
| ring | 1.50, 1.77, 1.64 | 1.60, 2.33, 1.62 |
| task farm | 1.74, 1.72, 1.65 | 1.78, 1.82, 1.82 |
| transpose | 3.84, 4.05, 3.68 | 3.96, 3.65, 3.93 |
| pipeline | 6.67, 6.85, 6.24 | 7.07, 7.14, 6.90 |

Our own limit of 80 s for the programs was too short. It cut off the Fortran stencil in one run of 0.6.0 and in all three of the other, and its traceback pushed one run's calls out of each record. The host disturbed the newer commit's second run, which gave 162 µs and 2.33.

## With the fixes to ends, lazy saves and the loop

The same comparison, with d8d8f46e. The lazy rows have `--repeats 1`, and a settings file with `pages.strict_saves = false`.

| | 0.6.0 | d8d8f46e |
|---|---|---|
| `semop`, p50 in µs | 132, 144, 130 | 130, 127, 138 |
| `msgsnd` | 131, 130, 139 | 119, 134, 130 |
| `msgrcv` | 116, 118, 126 | 148, 163, 157 |
| a message to a blocked receiver | 434, 428, 414 | 582, 557, 610 |
| table, times the kernel | 1.47, 1.41, 1.52 | 1.51, 1.46, 1.44 |
| task farm | 1.62, 1.67, 1.64 | 1.84, 1.87, 1.96 |
| transpose | 3.42, 3.68, 3.71 | 3.77, 3.60, 3.52 |
| lazy transpose | 2.59, 2.71, 2.61 | 2.60, 2.71, 2.58 |
| lazy `stencil3d-zero` | 2.27, 2.40, 2.56 | 8.96, 8.84, 8.88 |
| lazy `stencil-fortran` | 3.13, 3.51, 3.17 | 17.78, 17.77, 14.35 |

The lazy stencils are now slower than 0.6.0's strict ones, at 5.6 and 13. They release several times in a step, so by [the rule as it is now kept](../bugs/lazy-run-not-in-a-row.md) they get no private runs. Why they fall below strict saves was not traced, nor was the farm's loss.

## With dated calls, late timers and the pause of a minority

The same comparison, with 5ca1fc8c and `--repeats 1`. The host was noisier: 0.6.0's `semop` ranged from 111 to 162 µs. Only `msgrcv` is slower in every run than in all of 0.6.0's. No fix was timed by itself, and lazy segments, exits and spread workers were not timed.

| | 0.6.0 | 5ca1fc8c |
|---|---|---|
| `semop`, p50 in µs | 111, 162, 159 | 150, 150, 166 |
| `msgsnd` | 131, 136, 154 | 148, 162, 156 |
| `msgrcv` | 118, 121, 129 | 178, 185, 181 |
| a message to a blocked receiver | 467, 442, 627 | 578, 778, 741 |
| table, times the kernel | 1.43, 1.48, 1.48 | 1.42, 1.47, 1.53 |
| task farm | 1.70, 1.71, 2.04 | 1.87, 2.32, 2.11 |
| transpose | 3.76, 3.79, 4.33 | 3.55, 4.70, 4.12 |
| pipeline | 6.44, 6.36, 7.32 | 6.92, 8.70, 7.83 |
| `stencil3d-zero` | 6.35, 7.13, 6.03 | 5.86, 6.61, 5.50 |

## With steady dates, judged timers and waits behind parked sleepers

The same comparison, with 3b467c42. The three rows of messages, the farm and the pipeline are slower in every run than in all of 0.6.0's. No fix was timed by itself.

| | 0.6.0 | 3b467c42 |
|---|---|---|
| `semop`, p50 in µs | 120, 151, 139 | 133, 147, 138 |
| `msgsnd` | 130, 148, 133 | 150, 150, 158 |
| `msgrcv` | 117, 134, 119 | 179, 177, 188 |
| a message to a blocked receiver | 449, 389, 518 | 618, 598, 782 |
| table, times the kernel | 1.49, 1.51, 1.49 | 1.45, 1.39, 1.55 |
| task farm | 1.82, 1.82, 1.67 | 2.16, 1.99, 1.93 |
| transpose | 3.47, 3.58, 4.53 | 4.24, 3.86, 3.95 |
| pipeline | 6.58, 6.24, 6.61 | 7.35, 6.94, 6.95 |
| `stencil3d-zero` | 5.43, 6.18, 6.01 | 6.55, 6.15, 5.94 |

## Release 0.7.0

The same comparison, with 875c47d6. The programs had `--length 0.1 --repeats 1`. The ranges of `semop`, `msgsnd` and the pipeline overlap. The manual's lazy rows are still d8d8f46e's.

| | 0.6.0 | 875c47d6 |
|---|---|---|
| `semop`, p50 in µs | 124, 152, 122 | 145, 161, 134 |
| `msgsnd` | 118, 158, 120 | 147, 158, 161 |
| `msgrcv` | 106, 135, 109 | 179, 190, 199 |
| a message to a blocked receiver | 408, 446, 401 | 655, 614, 565 |
| task farm, times the kernel | 1.94, 1.90, 2.02 | 2.19, 2.25, 2.08 |
| pipeline | 6.72, 8.10, 6.56 | 7.38, 7.32, 7.46 |
| `stencil-fortran` | 13.25, 12.62, 12.73 | 14.92, 15.35, 14.39 |

We expected that stencil to lose its proofs to gfortran's handler, but it takes as many faults as before. Why was not traced.

## After the kept buffers and the packing

The same comparison, with bbee99ce. The output of the three single calls was cut off.

| | 0.6.0 | bbee99ce |
|---|---|---|
| a message to a blocked receiver, p50 in µs | 395, 442, 387 | 537, 610, 680 |
| task farm, times the kernel | 1.75, 1.77, 1.51 | 1.80, 1.95, 2.29 |
| pipeline | 6.69, 7.77, 7.06 | 7.34, 7.86, 16.89 |
| `stencil-fortran` | 12.47, 14.73, 14.23 | 17.68, 18.59, 19.93 |
| transpose | 3.32, 3.67, 3.88 | 4.13, 3.50, 3.96 |

The stencil's step went from 73 ms to 90. It was 1.17 times 0.6.0's at 875c47d6 and is 1.31 times now, probably for [the packing of extents](../bugs/neighbours-rewrites-take-quota.md), which was not timed alone, and has since been undone. The pipeline's third run was not traced.

## With the packing undone

The same comparison, with bef24291. The manual has these rows.

| | 0.6.0 | bef24291 |
|---|---|---|
| `semop`, p50 in µs | 132, 129, 134 | 128, 176, 137 |
| `msgsnd` | 139, 126, 140 | 146, 159, 148 |
| `msgrcv` | 126, 114, 124 | 184, 193, 177 |
| a message to a blocked receiver | 432, 430, 449 | 553, 672, 606 |
| task farm, times the kernel | 1.82, 1.76, 1.81 | 2.13, 2.25, 2.08 |
| pipeline | 6.61, 6.76, 7.78 | 6.55, 7.42, 18.23 |
| `stencil-fortran` | 17.57, 14.08, 16.00 | 18.63, 18.46, 12.62 |

The stencil's ratio follows the kernel's time, which varied from 0.11 to 0.18 s. Its own time was 1.88 to 2.09 s before, and 2.08 to 2.29 now.

The pipeline has a slow run now and then, in which it takes more faults and sends more. In 24 runs each, 5bc6f93d had one of 3.2 s and c1330a43 one of 2.2 s, and the rest took 1.3 to 1.7. So the kept buffers are not its cause. We saw none in six runs of 0.6.0, and did not trace it.
