# Benchmarks that look like real code

**The problem.** No benchmark had a signal handler, and nearly every real program has one. Even the Fortran ones started in C, and so lacked gfortran's. So 0.7.0 could make real programs many times slower with no figure moving.

All now have a handler that prints, cleans up and exits, a watchdog's alarm and a reaper. [The suite](../../bench/programs/README.md#a-whole-suite) adds spread workers, a log and a status page.

## Compiler flags
The programs had `-O3` with flags for fast arithmetic and `omp simd`, which an old suite's makefile would lack. These are seconds on the bare kernel, for four ranks, in single runs on busy cores.
The first pair of columns is from `--length 0.2`, and the second from 0.1.

| | As before | `-O2` | As before | `-O3` |
|---|---|---|---|---|
| 2D stencil | 0.35 | 0.92 | 0.20 | 0.18 |
| 3D stencil | 0.30 | 0.81 | 0.16 | 0.15 |
| Fortran stencil | 0.13 | 0.18 | 0.11 | 0.14 |
| farm | 0.29 | 0.89 | 0.21 | 0.23 |
| transpose | 0.27 | 0.76 | 0.14 | 0.14 |
| table | 0.31 | 0.93 | 0.18 | 0.28 |

Our first choice was `-O2`. It triples the computing, which would have met several goals with no change to Keyspan. So they have a plain `-O3`.
That still leaves most programs' processor time within a third of what it was, but doubles `decon_service`'s, and adds 40% to `pipeline`'s. Their ratios are not comparable with 0.6.0's. The imaging example keeps its flags.

## Surviving a killed worker
A worker can die in the middle of a sum into the image. A copy of each stripe before its update would repair that at once, but doubles the writes, and few old suites paid for it.
The suite counts the sums that began and ended in each stripe, and runs the pass again if they differ. Its test stops a worker until it finds it in the middle of a sum, and then kills it. Random kills alone did not hit a sum in five minutes on a busy machine.

## The headline table
| Choice | Why |
|---|---|
| Runs share a cluster | Starting and ending one took about 3 s on busy cores, and the table has some 80 runs. |
| Runs share out a fixed time | A fixed cut-off is either too short for a good build's slowest row, or takes a bad build far over five minutes. |
| Delayed packets may have 65,000 bytes | The delay comes from a program that handles each packet. With 1,500 bytes, plain TCP got 93 to 106 MB/s through it on busy cores, against 423 to 609. Earlier figures with delay used 1,500, so they are not comparable. |

`bench/breakdown` reads the scheduler's figures and the agents' histograms. It does not use `keyspan profile`, which would sample the stacks of 900 processes during the run that it times. So it cannot tell a call's save from the rest of that call.
