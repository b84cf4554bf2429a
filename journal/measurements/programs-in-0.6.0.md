# Whole programs in 0.6.0

## Against 0.5.0

0.5.0 (97988ea) and 7e9f939e took turns, three times each, with default settings and no warm-up. The machine was an idle guest with 32 AMD EPYC cores and Linux 6.18.
Both ran the newer commit's drivers and programs, with `KEYSPAN_BUILD` naming the build. The seed had not been used in tuning. Every run that finished gave the right answer, but only 0.6.0's image was compared with the kernel's.

    NINE="stencil2d-zero stencil3d-zero stencil-fortran farm pipeline transpose inversion table ring"
    bench/run imaging --on keyspan kernel --megabytes 256 --seed 223
    bench/programs/run $NINE --length 0.1 --timeout 8 --seed 223 --repeats 1    # and --held-out in place of $NINE
    bench/run hot-sums --on keyspan --nodes 32 --seconds 2 --seed 223
    bench/programs/run $NINE --timeout 25 --seed 223 --repeats 1                # likewise; 0.6.0 only

The host made the cores wait for 148, 9 and 2 s in 0.5.0's rounds, and for 9, 6 and 32 s in 0.6.0's. So 0.5.0's first round and 0.6.0's last are the least trustworthy.
Each table lists the runs in order. *Stopped* means that the time-out ended the run, and it covers set-up and the final check too. The last five programs are the held-out set.

### The imaging job

| Seconds, with 32 workers on 8 nodes | Runs |
|---|---|
| 0.5.0 | 68.1, 51.8, 49.9 |
| 0.6.0 | 47.6, 48.0, 50.7 |
| the kernel | 40.9, 41.3, 47.1 |

0.6.0 takes 1.16, 1.16 and 1.08 times the kernel's time. Its median is 7% below 0.5.0's, but the ranges overlap, so these runs show no gain.

### Short runs

| | 0.5.0 / kernel, seconds | Ratio | 0.6.0 / kernel, seconds | Ratio |
|---|---|---|---|---|
| `stencil2d-zero` | stopped / 0.177, stopped / 0.175, stopped / 0.176 | –, –, – | 1.559 / 0.155, 1.541 / 0.154, 1.723 / 0.197 | 10.1, 10.0, 8.75 |
| `stencil3d-zero` | stopped / 0.140, stopped / 0.132, stopped / 0.148 | –, –, – | 0.949 / 0.135, 0.909 / 0.129, 1.006 / 0.134 | 7.03, 7.05, 7.51 |
| `stencil-fortran` | stopped / 0.178, stopped / 0.095, stopped / 0.139 | –, –, – | 2.040 / 0.133, 1.716 / 0.097, 1.988 / 0.139 | 15.3, 17.7, 14.3 |
| `farm` | 0.494 / 0.257, 0.471 / 0.213, 0.534 / 0.202 | 1.92, 2.21, 2.64 | 0.400 / 0.222, 0.413 / 0.216, 0.432 / 0.238 | 1.80, 1.91, 1.82 |
| `pipeline` | stopped / 0.189, stopped / 0.169, stopped / 0.176 | –, –, – | 1.106 / 0.175, 1.189 / 0.169, 1.318 / 0.179 | 6.32, 7.04, 7.36 |
| `transpose` | 3.953 / 0.200, 4.107 / 0.180, 3.809 / 0.191 | 19.8, 22.8, 19.9 | 0.650 / 0.199, 0.669 / 0.189, 0.654 / 0.193 | 3.27, 3.54, 3.39 |
| `inversion` | 0.610 / 0.338, 0.525 / 0.323, 0.565 / 0.330 | 1.80, 1.63, 1.71 | 0.447 / 0.328, 0.489 / 0.323, 0.508 / 0.340 | 1.36, 1.51, 1.49 |
| `table` | 0.439 / 0.213, 0.492 / 0.182, 0.485 / 0.249 | 2.06, 2.70, 1.95 | 0.472 / 0.247, 0.459 / 0.214, 0.492 / 0.220 | 1.91, 2.14, 2.24 |
| `ring` | 0.408 / 0.211, 0.466 / 0.211, 0.578 / 0.238 | 1.93, 2.21, 2.43 | 0.455 / 0.211, 0.349 / 0.214, 0.439 / 0.209 | 2.16, 1.63, 2.10 |
| `infill` | 1.548 / 0.378, 1.364 / 0.301, 1.463 / 0.277 | 4.10, 4.53, 5.28 | 0.521 / 0.279, 0.566 / 0.292, 0.554 / 0.278 | 1.87, 1.94, 1.99 |
| `kirchhoff` | 1.760 / 0.388, 1.446 / 0.370, 1.536 / 0.400 | 4.54, 3.91, 3.84 | 1.295 / 0.381, 1.299 / 0.430, 1.316 / 0.402 | 3.40, 3.02, 3.27 |
| `multiples` | 7.264 / 0.411, 7.261 / 0.399, 7.505 / 0.421 | 17.7, 18.2, 17.8 | 5.309 / 0.390, 5.213 / 0.395, 5.219 / 0.397 | 13.6, 13.2, 13.1 |
| `semblance` | 6.122 / 0.783, 6.172 / 0.817, 6.675 / 0.860 | 7.82, 7.55, 7.76 | 5.784 / 0.832, 5.274 / 0.816, 5.695 / 0.812 | 6.95, 6.46, 7.01 |
| `tomography` | stopped / 0.198, stopped / 0.189, stopped / 0.208 | –, –, – | 3.464 / 0.191, 2.960 / 0.195, 2.838 / 0.209 | 18.1, 15.2, 13.6 |

### Full length

| | 0.6.0 / kernel, seconds | Ratio |
|---|---|---|
| `stencil2d-zero` | 15.477 / 1.864, 13.848 / 1.819, 15.249 / 1.699 | 8.30, 7.61, 8.98 |
| `stencil3d-zero` | 7.634 / 1.415, 7.739 / 1.373, 8.010 / 1.324 | 5.40, 5.64, 6.05 |
| `stencil-fortran` | 18.710 / 1.440, 18.989 / 1.538, 19.475 / 1.247 | 13.0, 12.3, 15.6 |
| `farm` | 2.617 / 1.660, 2.487 / 1.533, 2.760 / 1.674 | 1.58, 1.62, 1.65 |
| `pipeline` | 9.356 / 1.533, 9.111 / 1.328, 10.316 / 1.476 | 6.10, 6.86, 6.99 |
| `transpose` | 3.979 / 1.113, 3.992 / 1.108, 4.587 / 1.121 | 3.58, 3.60, 4.09 |
| `inversion` | 1.765 / 1.228, 1.667 / 1.219, 1.993 / 1.269 | 1.44, 1.37, 1.57 |
| `table` | 2.159 / 1.712, 1.915 / 1.670, 2.115 / 1.864 | 1.26, 1.15, 1.13 |
| `ring` | 2.866 / 2.214, 2.734 / 2.052, 3.569 / 1.980 | 1.29, 1.33, 1.80 |
| `infill` | 1.553 / 1.454, 1.483 / 1.360, 1.610 / 1.484 | 1.07, 1.09, 1.08 |
| `kirchhoff` | 3.384 / 1.295, 2.823 / 1.210, 3.324 / 1.317 | 2.61, 2.33, 2.52 |
| `multiples` | 24.333 / 1.474, 23.356 / 1.298, stopped / 1.497 | 16.5, 18.0, – |
| `semblance` | 8.617 / 1.301, 8.535 / 1.225, 8.440 / 1.199 | 6.62, 6.97, 7.04 |
| `tomography` | 22.658 / 1.388, 23.617 / 1.566, 21.747 / 1.318 | 16.3, 15.1, 16.5 |

`multiples` needs nearly all of the 25 s, and its third run was stopped. Only `table` and `ring` meet [their goals](page-goals.md), and `ring` missed in one run.

### Hot pages

| `hot-sums` | 0.5.0 | 0.6.0 |
|---|---|---|
| accesses a second | 2,080, 1,934, 2,034 | 2,454, 2,658, 2,578 |
| the least share, where 1 is fair | 0.83, 0.86, 0.84 | 0.89, 0.88, 0.90 |
| a read's p50, µs | 586, 631, 602 | 610, 557, 578 |
| its p99 | 1,253, 1,384, 1,335 | 1,384, 1,212, 1,245 |
| the longest read | 2,195, 2,228, 2,556 | 2,179, 2,015, 2,671 |
| a write's p50 | 684, 733, 705 | 655, 602, 614 |
| its p99 | 1,589, 1,827, 1,581 | 1,581, 1,491, 1,548 |
| the longest write | 3,293, 2,703, 4,260 | 3,523, 3,408, 3,998 |

### What got worse

No program's steady part is slower than in 0.5.0. `table`, `ring` and the hot pages' readers are the same within the noise.

Set-up, which the ratios leave out, is a little slower. We recorded it only to a tenth of a second: `infill` went from 0.7 to 0.8 s, and `ring`, `multiples` and `semblance` from 0.0 to 0.1.

Three medians are worse than [those taken earlier with seed 131](after-loans-and-short-sections.md): the 2D stencil's is 8.3 against 7.4, the transpose's 3.6 against 3.0, and the farm's 1.6 against 1.5.
The seed draws the shapes, and we did not run that commit with this seed, so we cannot say whether the code is the cause.
