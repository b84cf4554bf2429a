# The gate that was not built

A model engineer designed this as a second, sounder form of [reserved pages](reserved-pages.md), and recommended it. It is not in the product.

## Problem
In 0.7.0, any signal handler cost a program its [proofs](proving-a-loops-writes.md), and so a round trip for each page that it rewrote. Nearly all real programs have one.
Code whose stores depend on its data paid that price even with no handler.

## Options
| | For each page | For each release | Lines, guessed | Verdict |
|---|---|---|---|---|
| A: keep proofs, and give unused rights back before a handler | nothing if proven, or else a round trip | nothing | +400, -200 | **Built,** as [latches](latches-before-handlers.md) |
| B: reserve pages by guessing, behind a gate | 1.5 µs if changed, 2.5 µs if opened in vain | 60 µs and usually one trip | +1,400, -6,100 | Not built |
| C: B, with atomic saves through a journal shard | as B, and each page is sent twice | one trip fewer than B | B's, +900 | Shards cannot talk, so a survivor would have to settle half-made commits |
| D: one buddy for each node | as A or B | up to one trip fewer | +3,000 | A second system of replication, which does not touch the problem |

## The design
A node *reserves* any pages that it guesses a process will write, and keeps a twin of each. It *seals* the process: a gate holds its next system call, and it may write nothing that another process maps.
Before the gate opens, and every 10 ms, the agent compares the pages with their twins and reports the changed ones to their shards. A crash loses reported pages, as today.
Unreported ones go back to their saved copies, as if the process had been killed a little earlier.

Four gates were probed on Linux 7.3 and an emulated 6.12:

| Gate | Result |
|---|---|
| syscall user dispatch, with its selector on a page under userfaultfd | No call leaked in 2,000 rounds under signals. Shutting takes 7 µs, and opening 5. |
| the selector on a FUSE page | In 30 of 2,000 rounds the waiter seemed to hold its map's lock, which could deadlock the agent. |
| a sleepable BPF hook on `sys_enter` | 6.12 refuses it. On 7.3, SIGKILL lets the held call run. |
| seccomp or ptrace | A filter cannot be switched off, and gives false EINTR. ptrace costs 75 µs a call. |

A model of the protocol, with a crash and a hand-back after every step, found no fault in 841,158 states, and caught all 18 planted bugs. It had two processes, two pages and no failover.

## What it gained
[The trial](the-gate.patch) applies to 0.7.0, and also has the probes and the model. It guesses windows and compares pages, but has no gate and no report, so it is an upper bound.
These are times the kernel, as the median and worst of three runs, with 2 nodes of 1 rank on four busy cores.

| | 0.7.0 | Windows | 0.7.0, 0.25 ms each way | Windows, the same |
|---|---|---|---|---|
| `stencil-fortran` | 19 (23) | 25 (27) | | |
| `stencil3d-zero` | 4.7 (5.7) | 4.4 (4.7) | | |
| `scatter-alone` | 6.7 (7.5) | 1.3 (1.4) | 99 (103) | 5.7 (6.3) |
| `eikonal` | 19 (21) | 14 (16) | 122 (136) | 44 (45) |
| `triggers` | 11 (14) | 8.7 (10) | 62 (64) | 22 (22) |
| `binning` | 84 (89) | 38 (39) | | |
| `scatter-beside-calls` | 12 (12) | **33 (111)** | | |

Each way's best case then ran six programs with real code's handlers. These are medians of three short, noisy runs on 32 cores.

| Times the kernel | Stencil | Fortran stencil | Farm | Inversion | Pipeline | Whole suite |
|---|---|---|---|---|---|---|
| 0.7.0 | unfinished | unfinished | 22 | 6.6 | 19 | 15 |
| A: proofs beside handlers | 2.8 | 9.2 | 4.7 | 6.8 | 28 | 5.7 |
| B: reserved pages, with no gate | 4.7 | 18 | 8.0 | 5.6 | 17 | 6.4 |
| no saves at releases | 1.7 | 8.4 | 5.9 | 4.4 | 9.0 | 10 |

Better windows later beat proofs by 1.3 to 2 times on three of these, and they win by far on scatter-adds.

## Why not
**It can give a stale read, and no design can make that loud.** The gate covers what a process does, but not who watches it. If its node fails before the next report, a rolled-back write may already have been seen through:

- `ps`, `/proc`, a debugger or `process_vm_readv`;
- its registers, state or counters;
- its core file;
- a file server that sees it fault or read;
- BPF or a hypervisor.

The promise is that a read gives the latest write that *any* process could have seen, so that settles it. Two lesser reasons agree. B lost to A on four of the six programs.
And a process that cannot be sealed, such as an MPI rank, would have lost its proofs and become up to 8 times slower.

Our wrong guess was that reserving would bring the slowest programs near the kernel. They gained 1.3 to 2.2 times on loopback, since local faults and frequent releases set their pace.

## What was kept
The same study showed that no rule could speed up a stencil and keep the old promise for lazy segments. That became [the one lazy rule](one-lazy-rule.md).
