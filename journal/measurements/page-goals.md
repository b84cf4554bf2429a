# The goals for writing to shared memory, and what stops each

This gathers the figures of other entries. Ratios are times the kernel, for 24 ranks on 4 nodes of one idle guest with 32 cores. They come from [one comparison](after-loans-and-short-sections.md), unless a row links to another.
A *floor* is what the guarantee and this guest allow. *Undone* is the gap above it, which better code could close. Most floors are estimates from counts. [The release's own figures](programs-in-0.6.0.md) are later.

## With default settings
| | Goal | Measured | Floor | What stops it |
|---|---|---|---|---|
| 3D stencil | 3.5 | 5.8 | [2.5 to 3.5](cost-of-a-save.md#the-floor) | Each step saves all that it wrote. The goal is at the floor. Undone: a node saves at 40% of the bare work's rate, through one loop. |
| 2D stencil | 6 | 7.4 | 2.5 to 3.8 | Undone, likewise. |
| Fortran stencil | 10 | 16 | 5.9 to 6.9 | Undone, likewise. A rank also waits five to seven times a step for its slab's edges. |
| pipeline | 2.5 | 8.1 | [3.6](cost-of-a-save.md#the-floor) with today's visits | Its locks are serial, and the goal allows 1 ms for a hold. Stopping the thread, one visit and the wake-ups take 1.5 ms, which is this design's floor and not the guarantee's. Undone: two calls in five wait 2 ms for saves. |
| transpose | 2 | 3.0, or [4.4](farm-and-transpose.md) with another seed | 1.7 | Whole pages move, which is 4.4 times the bytes that must. Undone: each page is saved 2.4 times a step. |
| farm | 1.4 | 1.5, or 3.2 with that seed | 1.3 | A hit is four trips. Undone: it takes 0.9 ms of an agent's time, and the goal needs 0.4. |
| inversion | 1.4 | 1.5 | not worked out | Undone, and not traced. |
| table, ring | 1.4 | 1.1, 1.3 | | **Met.** |
| imaging job | 1.05 | [1.1 to 1.4 in 0.5.0](cost-of-0.5.0.md) | 1 | Undone. The kernel's own time varied by more than the gap. |
| PSRDADA | 5 | [about 13](cost-of-a-save.md#the-floor), on busy cores | 3.5 | Its own copying and the saves are the floor. Undone: the rights to a buffer's four pieces come in turn, and the ring's header misses two or three times. |
| Earthworm, packets a second | 2,500 | [1,500](farm-and-transpose.md#earthworms-ring) | 2,000 to 4,000 | A packet needs five trips of 50 to 100 µs, since its address comes from the segment. The goal is at the floor. |
| no untuned program collapses | | [55 to 90](processing-programs.md) for three of five | 5 to 7 | Their number of misses is at the floor. Undone: each takes 0.25 to 0.4 ms of a loop that six ranks share. |
| irregular programs | | [9 to 35](irregular-programs.md) | 3 to 9 | Serial locks and masters are the floor. Undone: their releases wait for the neighbours' saves. |

## With lazy segments
These figures are [older](proofs-and-three-hops.md), and no floors were worked out but the transpose's and Earthworm's.

| | Goal | Measured | What stops it |
|---|---|---|---|
| 2D, 3D and Fortran stencils | 2, 1.3, 1.8 | 2.7, 1.9, 3.5 | Undone: [edges are asked for one after another](predictors.md#lazy-segments-against-their-goals). Grids are also saved three times before they count as private, which the guarantee asks. |
| pipeline | 2 | 5.7 | The same holds as above. |
| transpose | 1.5 | [2.4](farm-and-transpose.md) | The goal is below the floor of 1.7. |
| farm | 1.3 | [2.9](farm-and-transpose.md) with the slower seed | Undone: the agents' time for a hit. |
| inversion | 1.3 | 1.5 | Undone, and not traced. |
| imaging job | 1.05 | 1.1 to 1.3 in 0.5.0 | Undone. |
| PSRDADA | 4 | not measured | |
| Earthworm | 5,000 | 2,300 | Three trips allow 3,300 to 6,700, so the goal is at the floor. |

## The mechanisms
| Goal | Measured | Verdict |
|---|---|---|
| No cliffs | Random stores to more than about 3,300 pages, with frequent system calls, [miss every time](../decisions/summaries-of-loops.md#the-cliff-that-stays). | Floor: quiet pages must be saved within 200 ms. |
| Rights for code that cannot be proven | One trip for each page. | A [native run ahead](../decisions/proving-a-loops-writes.md#a-native-run-ahead) would gain 2 to 10 times. Undone, since it must guard all that it read. |
| 2 GB/s from a node | [1.0](cost-of-a-save.md#the-floor) | Undone for one node, whose bare work gives 2.5. Floor for four on one guest, at 1.5 to 1.7. |
| 7 µs of agents' time a page | 11 to 19 | Floor: the bare work takes 10 to 15, with the writers' own. |
| 1.1 crossings | 1.00 to 1.16 | Met once heads have moved. |
| Lock, write and unlock in 4 round trips | [4 for a steady user](../decisions/short-critical-sections.md), and 4.5 to 6 when nodes take turns | Met. |
| Readers' p99 under 2 ms beside hot pages | [1.0 to 1.2 ms](../decisions/walks-and-readers.md) | Met. |
| Delete needless predictors | [Five went](predictors.md). | The others serve code that has no proof. |

Most of what is undone has one cause: a node's faults, saves and shards all pass through one thread, and no part of its work stands out.
