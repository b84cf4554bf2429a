# Scouts: running a thread's code ahead on copies

Scouts were built and are not in the product. They removed up to nine tenths of a program's misses, but no whole program became twice as fast, which was the condition for keeping them.
[The patch](scouts.patch) applies to 8525e741. It also has [the one change that was kept](#what-was-kept).

## The problem
A store that [no proof](proving-a-loops-writes.md) can follow costs a round trip for each page, after each release. That looked like the reason why the short programs take up to 100 times the kernel's time.

All times here are of 24 ranks on 4 local nodes and 32 idle cores, with the plain agent and short runs. Each is **one run,** unless it says otherwise, and such runs differ by a fifth.
The counts are of all four agents. The causes were read from the programs and from traces of their faults. What ended each proof was not counted.

| Program | Times the kernel | Faults | Misses | Pages saved | What it waits for |
|---|---|---|---|---|---|
| `triggers` | 61 | 56,000 | 55,000 | 157,000 | A proof ends at a call that depends on data, so each covers three pages. With lazy saves it still takes 27 times: the master makes 46 calls or more in a row for each block. |
| `eikonal`, at 0.3 of its size | 52 | 47,000 | 46,000 | 48,000 | Every store is conditional, and two releases frame some 16 pages with little computing. |
| `binning`, the same | 90 | 39,000 | 32,000 | 70,000 | Each record's place is loaded from a page that neighbours write too, and its end pages are shared. |
| `one_way` | 17 | 7,500 | 5,700 | 210,000 | bytes under locks |
| `statics` | 16 | 46,000 | 11,000 | 445,000 | bytes: 5.9 GB in 4.4 s |
| `horizon` | 15 | 20,000 | 8,700 | 39,000 | Each row of a tile shares its page with other tiles. |
| `kriging` | 13 | 33,000 | 7,500 | 1,037,000 | bytes: each `semop` saves all that its caller has updated |
| `evolution` | 9.7 | 64,000 | 29,000 | 19,000 | reads at random, and 13,000 visits to one page |
| `bricks` | over 23, unfinished | 11,000 | 2,600 | 12,000 | one lock, and its table |

So only the first three wait mainly for rights that a look ahead could get.

## The design
A *scout* is a small process with no libc, one for each program that needs it. It runs as `nobody`, under a seccomp filter.
It gets a sleeping thread's registers, and runs its code at the thread's own addresses. Each first use of a page faults, and is given a copy and noted. It stops at a system call, at the clock, at shared memory that is no segment, or when it has run for longer than the waits that it has spared.

- **Its answer is checked, and not guarded while it runs.** It reads whatever the node's files hold. A write counts only if each page that it had read before is held, can be written by no other process, and still has the bytes that it saw.
- **The rest of the run is a guess at reads.** It goes on through absent pages as zeros, and those are fetched. So pages that move with a lock take two scouts and two trips.
- **The pages that it read are *premises*.** None leaves the node, or is opened for another process, until the thread has made a call or the shards have the scouted rights back. A save never waits for a premise, which avoids the deadlock of the first attempt.
- **What may not repeat ends the exact part.** `rdtsc` traps, and the copy of the rseq area says that the processor is unknown. Code pages are searched for `rdrand`, `cpuid` and six more. The process must have one thread, and every handler must be behind a shut latch.

That is 1,500 lines, and 450 of tests. The simulator passed 200 seeds with loops that a store can stop, and caught two planted bugs in 16% and 13% of its seeds. Twelve cases passed once on a cluster.

## What it gained
| Times the kernel, and misses | Without | With | With 0.1 ms of delay: without | With |
|---|---|---|---|---|
| `triggers` | 61; 55,000 | 42; 4,400 | 93; 32,000 | 74; 3,300 |
| `eikonal`, small | 52; 46,000 | 58; 25,000 | 135; 46,000 | 123; 16,000 |
| `binning`, small | 90; 32,000 | 84; 27,000 | | |
| `binning`, lazy | 42; 51,000 | 30; 24,000 | | |
| `semblance`, held out | 6.4; 30,000 | 4.1; 6,400 | over 15; 31,000 | 13; 7,800 |
| `tomography`, held out | 16; 17,000 | 16; 3,700 | 35; 13,000 | 28; 2,500 |
| `kirchhoff`, held out | 3.7; 27,000 | 3.6; 21,000 | 7.1; 27,000 | 7.0; 13,000 |
| `multiples`, held out | 13; 8,800 | 12; 8,300 | | |
| `scratch-packed` | 5.0; 14,000 | 5.4; 10,000 | | |
| `decon_service` | 3.2; 20,000 | 3.9; 30,000 | | |

The other programs did not change. Two loops that scouts were made for gained much: despiking 2,048 pages took 34 misses in place of 2,060, and a tile of maxima under a lock 3.8 misses a turn in place of 31, in 0.57 of the time.
A tiled factoring with no calls took twice the kernel's time in two of four runs with scouts, and at most 1.2 times in all four without. The cause was not found.

## Why so little
- **A miss was not the whole price of a page.** The page is still mapped, protected, copied and saved in a short run of its own, and its release still waits. With a twelfth of its misses, `triggers` kept two thirds of its time.
- **A scout is dear.** It pays a signal, a read, a mapping and a copy for each page, and the first three for each page that it only reads. On a busy machine that was 36 µs a page and 0.6 ms to begin, with 1 ms more in the agent. `eikonal` has 16 pages between two calls, so it breaks even.
- **Premises are whole pages.** `binning` loads its places from a page in which a neighbour changes other bytes, so little of its run can be believed.
- **It computes everything twice,** so it rightly stays away from most of `kirchhoff`.

## Wrong guesses
- A miss was first valued at a fixed 200 µs, and on a busy machine no scout paid. The node's usual wait was no better, since a scout's large requests raise it. The patch takes the lesser of that, doubled, and the thread's own time from one miss to the next.
- Reads after the last write were dropped from the report. A despiking loop stores nothing to zeros, so its scouts then never got beyond the three pages that the node had.
- At a program's priority a scout of 4.5 ms took up to 75, behind the agents' polling threads.

## What is left, if it is taken up
Keeping private pages mapped between runs, and batches for dense sweeps, would make it cheaper. Neither would have helped `tomography`, whose misses were mostly gone.
A direct transfer that holds one page of an extent while it faults on a premise could wait for a retraction that waits for that page. The patch was not linted, built with Clang or documented, and the fault tests did not run with it.

## What was kept
A proof of at most 40 pages is now mapped whole at one fault, where each extent took one (`add_rest_of_proof` in `core/pages/prefetch/predictors`).
600 sections of 20 scattered stores took 1.19, 1.27, 1.27 and 1.57 s, against 1.30, 1.40, 1.43 and 1.49. That is a tenth in the median, and within the noise.

## Floors and larger sizes
`save-floor 24 2 68` saves 5.0 GB/s on those cores, with no agent. The floor below is the program's saved pages at that rate.

| Strict | Times the kernel | Floor | At ten times the size |
|---|---|---|---|
| 3D stencil | 6.3 | 3.4 | over 5.7, unfinished |
| 2D stencil | 8.7 | 4.0 | 7.2 |
| Fortran stencil | 15 | 7.5 | 8.7 |
| `pipeline` | 6.0 | | 3.8 |
| `transpose` | 2.9 | | 3.6 |
| `ring`, `inversion` | | | 1.1, 1.2 |
| `farm`, `table` | | | 2.3, 13 |

The stencils take twice their floor. The saves of `pipeline` and `transpose` would add only a fifth and an eighth of the kernel's time, so bytes are not what they wait for.
The large runs had 1 to 3% of the usual steps. `farm` and `table` then mostly read their data for the first time: 1.2 and 3.8 GB.

A section that changes 16 pages takes 0.74 to 0.76 ms alone, and 0.81 to 1.1 ms as its lock goes round four nodes.
`multiples` makes 20 faults for each miss, in both kinds of segment. So it waits for mappings of pages that are already there, and that was not looked into, since it is held out.
