# The figures of 0.4.0

Release 0.3.0 and `e53aa88` took turns, three times each, on an idle KVM guest with 32 AMD EPYC cores, 125 GB and Linux 6.18. Both ran the same
programs, with 4 nodes of 6 ranks. Each cell gives seconds for every run, in order. A ratio is the median over the pairs, with the worst in brackets.
The host took time from 0.3.0's first round. No run is left out.

## The suite, against 0.3.0

    bench/programs/run --length 0.05 --repeats 1 --timeout 20

| | Kernel, in 0.3.0's turns | 0.3.0 | Ratio | Kernel, in 0.4.0's | 0.4.0 | Ratio | Speed-up |
|---|---|---|---|---|---|---|---|
| stencil2d-master | 0.195 0.084 0.073 | 6.641 4.008 3.798 | 47.7 (52.0) | 0.073 0.075 0.069 | 0.503 0.618 0.564 | 8.2 (8.2) | 7.11 |
| stencil2d-gates | 0.086 0.078 0.071 | 4.563 3.550 3.223 | 45.5 (53.1) | 0.082 0.073 0.069 | 0.548 0.565 0.610 | 7.7 (8.8) | 6.28 |
| stencil2d-zero | 0.129 0.078 0.072 | 5.714 4.188 4.423 | 53.7 (61.4) | 0.062 0.090 0.068 | 0.616 0.648 0.593 | 8.7 (9.9) | 7.18 |
| stencil2d-turnstile | 0.110 0.085 0.092 | 3.642 2.972 3.334 | 35.0 (36.2) | 0.086 0.085 0.094 | 0.636 0.801 0.786 | 8.4 (9.4) | 4.24 |
| stencil2d-neighbours | 0.081 0.081 0.067 | 3.591 3.247 3.300 | 44.3 (49.3) | 0.081 0.098 0.082 | 0.501 0.633 0.524 | 6.4 (6.5) | 6.30 |
| stencil3d-zero | 0.077 0.077 0.079 | 2.224 1.416 1.700 | 21.5 (28.9) | 0.080 0.091 0.077 | 0.533 0.563 0.543 | 6.7 (7.1) | 3.13 |
| stencil3d-neighbours | 0.070 0.067 0.077 | 3.380 2.480 2.736 | 37.0 (48.3) | 0.071 0.076 0.068 | 0.820 0.817 0.820 | 11.5 (12.1) | 3.34 |
| stencil-fortran | 0.077 0.077 0.065 | 4.010 3.474 3.462 | 52.1 (53.3) | 0.085 0.071 0.066 | 0.385 0.408 0.346 | 5.2 (5.7) | 9.02 |
| farm | 0.161 0.166 0.167 | 0.487 0.448 0.471 | 2.8 (3.0) | 0.156 0.163 0.155 | 0.312 0.324 0.306 | 2.0 (2.0) | 1.51 |
| pipeline | 0.184 0.183 0.187 | 2.443 2.212 2.435 | 13.0 (13.3) | 0.191 0.168 0.176 | 1.320 1.278 1.305 | 7.4 (7.6) | 1.87 |
| transpose | 0.160 0.156 0.171 | 1.356 1.382 1.446 | 8.5 (8.9) | 0.159 0.173 0.158 | 0.666 0.685 0.671 | 4.2 (4.2) | 2.06 |
| inversion | 0.296 0.275 0.301 | 0.522 0.557 0.512 | 1.8 (2.0) | 0.262 0.267 0.261 | 0.563 0.639 0.459 | 2.1 (2.4) | 0.93 |
| table | 0.144 0.155 0.129 | 1.212 1.066 1.042 | 8.1 (8.4) | 0.139 0.128 0.132 | 0.347 0.370 0.370 | 2.8 (2.9) | 2.88 |
| ring | 0.268 0.276 0.260 | 0.868 0.616 0.514 | 2.2 (3.2) | 0.229 0.245 0.237 | 0.288 0.302 0.303 | 1.3 (1.3) | 2.04 |
| geometric mean | | | 16.0 | | | 5.0 | 3.38 |

## Held-out programs, against 0.3.0

    bench/programs/run --held-out --length 0.05 --repeats 1 --timeout 20

| | Kernel, in 0.3.0's turns | 0.3.0 | Ratio | Kernel, in 0.4.0's | 0.4.0 | Ratio | Speed-up |
|---|---|---|---|---|---|---|---|
| eikonal | 0.257 0.241 0.241 | 9.171 8.683 7.784 | 35.7 (36.0) | 0.235 0.235 0.231 | 6.750 6.960 6.514 | 28.7 (29.6) | 1.29 |
| kirchhoff | 0.114 0.112 0.125 | 0.211 0.199 0.195 | 1.8 (1.9) | 0.115 0.118 0.111 | 0.204 0.206 0.198 | 1.8 (1.8) | 0.98 |
| midpoint_sort | 0.336 0.255 0.256 | 2.997 3.053 2.772 | 10.8 (12.0) | 0.264 0.247 0.279 | 3.354 3.436 3.047 | 12.7 (13.9) | 0.89 |
| snapshots | 0.579 0.634 0.644 | 1.023 1.064 1.032 | 1.7 (1.8) | 0.635 0.681 0.649 | 0.832 0.870 0.833 | 1.3 (1.3) | 1.24 |
| tomography | 0.444 0.380 0.311 | 9.394 10.797 9.927 | 28.4 (31.9) | 0.474 0.463 0.438 | 1.291 1.459 1.414 | 3.2 (3.2) | 7.02 |
| geometric mean | | | 8.0 | | | 4.8 | 1.58 |
| staggered, `--size 0.1` | 0.022 0.017 0.017 | 10.451 11.633 10.462 | 620 (680) | 0.018 0.021 0.018 | 17.355, over 20, 18.064 | 1,000 (timed out) | 0.58 |

**`staggered` is a regression**, and is not in the mean. At full size 0.4.0 had not finished after 20 s, where the kernel took 0.159 s (one run; 0.3.0 was not
run). It sends less than 0.3.0, 2.9 GB against 4.1, so the cost is not in bytes. The cause was not sought. `midpoint_sort` is 12% slower, and `inversion` 8%
with ranges that overlap. Of the six held-out programs only `tomography` gains as much as the stencils do.

## The suite at its default length

The short runs above are all that 0.3.0 has time for, and they weigh 0.4.0's first steps heavily. These are of 0.4.0 alone.

| | Kernel | 0.4.0 | Ratio |
|---|---|---|---|
| stencil2d-master | 1.455 1.428 1.614 | 7.626 7.174 8.103 | 5.0 (5.2) |
| stencil2d-gates | 1.534 1.470 2.110 | 8.159 8.221 10.267 | 5.3 (5.6) |
| stencil2d-zero | 1.847 1.584 1.788 | 8.752 8.019 8.851 | 5.0 (5.1) |
| stencil2d-turnstile | 2.012 1.732 2.029 | 10.685 9.897 13.186 | 5.7 (6.5) |
| stencil2d-neighbours | 2.001 1.534 1.772 | 5.775 5.968 6.398 | 3.6 (3.9) |
| stencil3d-zero | 1.456 1.432 1.541 | 2.958 2.782 2.963 | 1.9 (2.0) |
| stencil3d-neighbours | 1.349 1.361 1.416 | 5.425 5.731 6.115 | 4.2 (4.3) |
| stencil-fortran | 1.556 1.384 1.436 | 3.108 3.267 3.458 | 2.4 (2.4) |
| farm | 1.406 1.575 1.628 | 2.494 2.655 2.750 | 1.7 (1.8) |
| pipeline | 1.445 1.469 1.496 | 4.592 4.870 5.271 | 3.3 (3.5) |
| transpose | 1.102 1.111 1.123 | 3.496 3.966 5.556 | 3.6 (4.9) |
| inversion | 1.280 1.281 1.286 | 2.226 2.066 2.166 | 1.7 (1.7) |
| table | 1.762 1.796 1.873 | 1.930 2.017 2.092 | 1.1 (1.1) |
| ring | 2.029 2.055 2.063 | 2.221 2.262 2.354 | 1.1 (1.1) |
| geometric mean | | | 2.8 |

## Calls, pages and crashes

These are three runs of `6807885` alone, on another such guest, with the commands in [the performance page](../../docs/performance.md). The last column is from
[0.3.0's own figures](figures-of-0.3.0.md): another guest, longer runs and a 4 GB segment. Such guests differ by up to 2x, so it is only a hint.

| | 0.4.0 | Valkey | 0.3.0, as published |
|---|---|---|---|
| `semop` p50, µs | 50.4 52.2 70.7 | 242 252 274 | 50 |
| p99 | 153 156 268 | 377 354 414 | 129 |
| `msgsnd` p50 | 54.3 62.0 52.2 | 161 198 231 | 58 |
| p99 | 172 189 190 | 330 340 360 | 143 |
| `msgrcv` p50 | 48.9 54.8 47.1 | 158 198 233 | |
| p99 | 133 148 138 | 324 346 365 | |
| hand-off p50 | 487 459 467 | 104 105 106 | 477 |
| p99 | 901 831 1,028 | 234 276 268 | |
| fill, GB/s | 1.50 1.46 1.47 | | 1.37 |
| read in order | 0.96 1.01 0.98 | | 1.07 |
| read in strides | 0.33 0.41 0.32 | | 0.97 |
| rewrite | 1.31 1.34 1.34 | | 1.60 |
| random miss p50, µs | 252 212 189 | | 149 |
| p99 | 561 471 422 | | |
| a member dies: calls resume, ms | 277 273 245 | | 251 |
| page misses resume | 373 303 281 | | 260 |
| `SEM_UNDO` is applied | 2,831 3,278 3,055 | | 2,989 |
| copies are repaired | 706 557 490 | | |
| the leader dies: calls resume | 505 434 468 | | 475 |
| page misses resume | 637 464 533 | | 479 |
| `SEM_UNDO` is applied | 3,660 3,595 3,639 | | 3,611 |
| copies are repaired | 959 902 918 | | at most 794 |

**Strided reads have regressed.** Taken in turn on one guest, 0.3.0 gave 0.81, 0.80 and 0.82 GB/s, and a late development build 0.61, 0.34 and 0.56. In those
runs, writing pages that were already touched went from 11.9, 10.6 and 13.4 GB/s to 10.6, 9.3 and 10.2. Random misses and the calls' p99 look slower too, but
were not timed in turn.

## Calls, in round trips

Many calls have gained a round trip since. On 8 virtual machines of 4 cores, 1.4 to 2 ms apart, each step runs for over a second while placement settles. Its time is divided by their raw TCP round trip.

    bench/programs/machines --index I --hosts A,B,… calls --length 0.7    # on each machine

| Step | p50 |
|---|---|
| a request and its reply | 3.5 (3.7) |
| a contended lock's hand-over | 2.2 (2.2) |
| a barrier of 48 processes that wait for zero | 4.9 (4.9) |
| creating an object with a key | 2.1 (2.2) |

## Pages, as the manual summed them up

On one machine, one of 8 nodes fills a 2 GB segment, the others read it, and it is then rewritten.

    bench/run pages miss --megabytes 2048 --seconds 1 --repeats 3

| | Keyspan |
|---|---|
| fill, GB/s | 1.47 (1.46) |
| read in order, GB/s a node | 0.98 (0.96) |
| read in strides, GB/s a node | 0.33 (0.32) |
| rewrite, GB/s | 1.34 (1.31) |
| a random miss, p50, µs | 212 (252) |

## Not measured

Each of those three runs reached its limit of 80 s during `semop-900` and `messages-900`, which came last, so they have no figures. Time also ran out for the small cases,
`--one-node`, `--crashes`, the imaging example, `semop-paced` and the hot pages.

## Later runs, on the development machine
At 7d9696f, on 32 cores with a little other work. They are less exact than those above.

| | |
|---|---|
| all 24 ranks on one node, times the kernel (median of 3, `--length 0.4`) | stencil2d-zero 2.0, Fortran stencil 3.6, farm 2.3, pipeline 1.4. The target was 1.1 |
| `slab` (one run) | 2.6 times the kernel, from 75 |
| sweeps beside another process's calls (one run) | 1.25 s, and 1.49 alone |
| random first reads of 1 GB (one run) | 1.36 s, which is 2.1 times a pass in order. The target was 1.5 |
| `semop-900` (one run) | 171,000 a second; Valkey's best, with 16 primaries, 76,000 |
| a small imaging job on 4 nodes, alternately | 0.3.0: 2.44, 2.29, 2.53 s. Now: 2.60, 2.64, 2.50 s. The kernel: 1.9 to 2.1 s |
| strided reads of 1 GB on 4 nodes, alternately | 0.3.0: 1.02 and 0.97 GB/s. Now: 0.51 and 0.70 |

A trace of the strided reads showed 1,721 faults for 224 misses, many of them spent measuring rows. Mapping all that a node holds around such a fault gave 0.58 and 0.74 GB/s, and was not kept. The rest may be
that the writer's pages are still unsaved, as a private run, and a strided guess recalls nothing. That was not tried.

## The manual's summary of the runs on separate machines

48 ranks ran on 8 virtual machines with 8 AMD EPYC cores each, 1.3 to 1.4 ms apart, with 140 to 200 MB/s between them. Each run has its own seed. The runs are short, half a second on the kernel, so they include the time in which Keyspan learns a
program's sharing. The *floor* adds to the kernel's time the round trips and bytes that the program cannot avoid. Its *twin* passes messages over TCP.

    bench/programs/machines --index I --hosts A,B,… suite --twins --length 0.3    # on each machine

| Program | Times the kernel | Times its floor | Times its twin |
|---|---|---|---|
| 2D stencil | 17 (24) | 6.6 (7.6) | 5.5 (5.6) |
| 3D stencil | 13 (17) | 5.9 (7.5) | 4.9 (5.1) |
| Fortran stencil | 34 (37) | 13 (15) | |
| task farm | 6.1 (8.3) | 2.7 (3.8) | 1.3 (2.1) |
| pipeline | 21 (30) | 8.2 (12) | 12 (32) |
| transpose | 21 (23) | 14 (16) | |
| inversion | 12 (13) | 7.2 (8.2) | |
| table | 2.1 (2.6) | 1.4 (1.8) | |
| ring | 5.3 (6.1) | 3.2 (3.4) | |

In one run of six programs that were not tuned for, four took 0.9 to 31 times the kernel. The other two did not finish in 40 s.
