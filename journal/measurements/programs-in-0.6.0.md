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

## Against the first complete version

The first complete version (9f4b502f) and e9142ec7 took turns in the same way, on a fresh guest of the same kind. The product in e9142ec7 is 7e9f939e's with two more fixes: da72e317 frees leaked memory, and 9b5d173e concerns lazy segments.
Every run that finished gave the right answer. This time only the older version's image was compared with the kernel's. LAZY is a file that sets `pages.strict_saves = false`, and only 0.6.0 ran the last three commands.

    bench/run imaging --on keyspan kernel --megabytes 256 --any-home --seed 223
    bench/programs/run $NINE --config LAZY --timeout 15 --seed 223 --repeats 1    # and --held-out in place of $NINE
    bench/programs/run processing irregular --length 0.1 --timeout 6 --seed 223 --repeats 1
    bench/programs/run --held-out multiples --timeout 40 --seed 223 --repeats 1

**Only the second round was quiet.** The host made the cores wait for 145, 1 and 54 s in the older version's rounds, and for 147, 1 and 90 s in 0.6.0's.

### The imaging job in both versions

| Seconds | Runs |
|---|---|
| the first complete version | 57.4, 41.7, 53.9 |
| 0.6.0 | 45.8, 42.6, 52.0 |
| the kernel | 44.9, 36.1, 45.2 |

0.6.0's median is 15% lower, but it lies inside the older version's range, and in the quiet round 0.6.0 was 2% slower. So **these runs show no gain since the first version**. In that round, they took 1.16 and 1.18 times the kernel's time.

### Lazy segments at full length

| | 0.6.0 / kernel, seconds | Ratio |
|---|---|---|
| `stencil2d-zero` | 7.965 / 2.253, 4.998 / 1.565, 6.669 / 2.155 | 3.54, 3.19, 3.09 |
| `stencil3d-zero` | 4.133 / 2.058, 2.230 / 1.348, 3.177 / 1.718 | 2.01, 1.65, 1.85 |
| `stencil-fortran` | 4.666 / 1.384, 3.747 / 1.375, 4.541 / 1.624 | 3.37, 2.73, 2.80 |
| `farm` | 4.586 / 1.801, 2.233 / 1.397, 3.025 / 1.726 | 2.55, 1.60, 1.75 |
| `pipeline` | 8.503 / 2.264, 5.474 / 1.335, 6.817 / 1.518 | 3.76, 4.10, 4.49 |
| `transpose` | 2.508 / 1.086, 2.547 / 1.102, 2.570 / 1.115 | 2.31, 2.31, 2.30 |
| `inversion` | 1.907 / 1.235, 1.846 / 1.199, 1.746 / 1.239 | 1.54, 1.54, 1.41 |
| `table` | 2.024 / 1.713, 1.856 / 1.731, 1.924 / 1.773 | 1.18, 1.07, 1.09 |
| `ring` | 6.658 / 2.017, 2.546 / 1.963, 3.402 / 2.171 | 3.30, 1.30, 1.57 |
| `infill` | 1.557 / 1.636, 1.439 / 1.305, 1.682 / 1.430 | 0.95, 1.10, 1.18 |
| `kirchhoff` | 1.372 / 1.243, 1.360 / 1.089, 1.835 / 1.263 | 1.10, 1.25, 1.45 |
| `multiples` | stopped / 1.294, stopped / 1.296, stopped / 1.728 | –, –, – |
| `semblance` | 8.713 / 1.813, 3.986 / 1.101, 6.416 / 1.372 | 4.81, 3.62, 4.68 |
| `tomography` | 5.234 / 1.347, 4.819 / 1.388, 6.343 / 1.640 | 3.89, 3.47, 3.87 |

Only `table` meets its goal, and `ring` just did in the quiet round. The medians of `farm`, `ring` and `inversion` are worse than the default's. In the quiet round, all three were within the range of the default's runs.
Two medians are worse than [earlier ones with another seed](proofs-and-three-hops.md): `ring`'s is 1.6 against 1.2, and the 2D stencil's is 3.2 against 2.7. The host does not explain the second, which held in the quiet round too.

### The slow programs, with default settings

| Short runs | 0.6.0 / kernel, seconds | Ratio |
|---|---|---|
| `binning` | stopped / 0.219, stopped / 0.211, stopped / 0.234 | –, –, – |
| `decon_service` | 1.086 / 0.191, 1.064 / 0.160, 1.145 / 0.214 | 5.69, 6.65, 5.35 |
| `eikonal` | stopped / 0.281, stopped / 0.263, stopped / 0.289 | –, –, – |
| `statics` | stopped / 0.349, 4.645 / 0.283, stopped / 0.344 | –, 16.4, – |
| `triggers` | stopped / 0.158, stopped / 0.152, stopped / 0.168 | –, –, – |
| `bricks` | stopped / 0.957, stopped / 0.190, stopped / 0.227 | –, –, – |
| `evolution` | 4.235 / 0.347, 3.884 / 0.407, 3.544 / 0.356 | 12.2, 9.54, 9.96 |
| `horizon` | 3.527 / 0.242, 2.875 / 0.170, 2.888 / 0.164 | 14.6, 16.9, 17.6 |
| `kriging` | stopped / 0.465, 5.199 / 0.370, 5.163 / 0.374 | –, 14.1, 13.8 |
| `one_way` | 1.830 / 0.102, 1.927 / 0.110, 2.035 / 0.107 | 17.9, 17.5, 19.0 |

Four programs never finished in 6 s, so their answers were not checked here. [Shorter runs](processing-programs.md) have their ratios.

Since `multiples` had been stopped once at 25 s, we gave it 40. At full length it took 24.960, 23.557 and 31.856 s, against the kernel's 1.251, 1.373 and 1.352. That is 20, 17 and 24 times.
