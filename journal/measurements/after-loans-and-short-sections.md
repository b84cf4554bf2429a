# Whole programs after the work on sweeps, short proofs and short critical sections

dbe3bd85 and d94b2c82 ran in turn, three times each, on 32 idle cores with default settings. The figures cover all the changes between them together.

    bench/programs/run PROGRAM... --seed 131 --repeats 1 --timeout 40
    bench/programs/run --held-out --length 0.1 --seed 131 --repeats 1 --timeout 8

| Times the kernel | Before | After |
|---|---|---|
| stencil2d-zero | 9.62, 7.76, 7.96 | 7.39, 6.59, 7.39 |
| stencil3d-zero | 8.14, 6.96, 7.36 | 5.15, 5.75, 5.77 |
| stencil-fortran | 16.6, 15.9, 20.3 | 14.2, 15.6, 15.8 |
| farm | 1.83, 1.76, 1.75 | 1.58, 1.44, 1.47 |
| pipeline | 8.59, 8.06, 8.45 | 8.14, 7.85, 8.06 |
| transpose | 6.57, 6.65, 7.34 | 3.00, 3.09, 3.04 |
| inversion | 1.50, 1.59, 1.58 | 1.42, 1.46, 1.63 |
| table | 1.09, 1.17, 1.05 | 1.09, 1.16, 1.10 |
| ring | 1.27, 1.31, 1.28 | 1.26, 1.30, 1.28 |
| held out: decon_service | 5.66, 5.33, 4.58 | 5.08, 5.39, 5.46 |
| held out: statics | 19.7, 19.7, 23.4 | 16.2, 18.0, 17.3 |
| held out: binning, eikonal, triggers | every run stopped at 8 s | the same |

The farm depends much on its seed: with 89 it went [from 5.2 to 3.2](farm-and-transpose.md).

A model that had not read the page code wrote the held-out set. Three of its five programs did not finish, so their answers were not checked here. [A later entry](processing-programs.md) has the cause. The gains on the suite hardly carry over to it.

| µs | Before | After |
|---|---|---|
| `semop`, p50 | 141, 143, 128 | 120, 146, 134 |
| its p99 | 317, 313, 303 | 266, 354, 344 |
| `hot-sums`, a reader's p50 | 586, 590, 565 | 569, 635, 561 |
| its p99 | 1,343, 1,393, 1,384 | **4,358, 4,620, 3,523** |

The last row is a regression, and now misses its goal of 2 ms. Each process's first proofs take 2 to 4 ms, and about 5% of reads make a visit in vain.
