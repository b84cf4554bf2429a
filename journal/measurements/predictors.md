# What each predictor gives

Bulk proofs were expected to make several predictors needless. Each was switched off in turn, by a temporary variable, just after proofs had come in. Only one could go then, and four more went [in a second round](#a-second-round).

## Counts
Single runs of seven programs, on 4 nodes of 2 ranks, with `--length 0.1 --seed 7`, on four cores of a busy machine. Two runs with nothing off differed by up to a quarter. The last column is from unit tests and simulated scenarios, whose threads mostly have no proofs.

| Switched off | In the programs | Without proofs |
|---|---|---|
| scans of reads | farm: 1,020 misses became 11,083, and reading in order ran out of time | |
| bulk for random reads | table: 1,085 misses became 22,988 | |
| scans of writes | lazy inversion: 140 misses became 599 | a slab: under 100 misses became 1,024 |
| writing ahead of a trail | lazy inversion: 140 misses became 1,343 | no traffic test failed |
| forewarning | lazy inversion: 140 misses became 671 | its own test fails |
| habits of run lengths | pipeline and ring: 40 to 70% more faults | tiles: under 500 misses became 1,153 |
| working sets | nothing here; with 24 ranks, the 3D stencil's 2,500 to 2,900 misses became 5,519 | |
| shared ends, with habits and the last row | with 24 ranks, the pipeline's 4,200 to 4,400 misses became 6,846 | |
| passes | nothing, but none of these programs has a seqlock | |
| taking back a saved run | nothing | a matrix: under 25 waits became 38 to 73 |
| guessing all that a lock guards | nothing; a small farm had 1,657 and 1,661 misses with it, and 1,594 and 1,586 without | no test failed |

The inversion's three figures are weak: it once had 1,447 misses in place of 650 with nothing off.

The last row is deleted. Taking back a saved run was deleted too, and came back when its scenario failed. Proofs cover these programs, so the predictors now matter mostly for code that cannot be proven.

Learning read sets in strict segments was tried and not kept: the 2D stencil had 581 misses against 608 to 676, and the others did not change. Nor were longer turns for shared ends, which saved the pipeline under a tenth of its misses.

## Two changes
- **No hopeless guesses.** A node knows which of its copies hold data, so it no longer guesses at write rights to those in a strict segment. An unproven rewrite of 1,000 pages used to ask for 64,080 that were refused, and now asks for none.
  Guesses at pages that the node lacks still go out, since they may be blank, and otherwise bring copies.
- **A forecast of columns is not checked row by row.** A lazy transpose with 24 ranks had pages on the node and still faulted once for each row, because a new forecast is mapped piece by piece to test it. After 24 runs of reads, the rest of an extent's are now mapped together.
  Faults fell from 55,000 and 94,000 to 19,000.

## Lazy segments against their goals
Three runs on 32 idle cores, with 24 ranks on 4 nodes, `--length 0.5 --seed 42`. They came before those two changes, and that build had a bug which delayed unproven writes by up to 30 ms. So they are upper bounds, and no idle run was made afterwards.

| Times the kernel | Runs | Goal |
|---|---|---|
| 2D stencil | 3.3, 3.3, 3.2 | 2 |
| 3D stencil | 6.4, 6.9, 5.5 | 1.3 |
| Fortran stencil | 8.2, 9.7, 8.3 | 1.8 |
| pipeline | 16, 12, 15 | 2 |
| transpose | 6.3, 6.8, 6.6 | 1.5 |
| farm | 2.0, 2.0, 2.0 | 1.3 |
| inversion | 1.7, 1.9, 1.7 | 1.3 |
| ring | 2.7, 3.1, 1.5 | 1.3 |

Profiles and traces on the busy machine, without that bug, show what the worst two wait for.

- **The pipeline** spends 19% of its time waiting for its rings' locks, 13% at their header, and 19% on its buffers' pages, where neighbouring buffers share their ends. With proofs and [one visit for a header](../decisions/threads-and-variables-at-hot-pages.md), 12 ranks had 1,512 misses in place of 7,060.
- **The Fortran stencil** waits five to seven times a step, one after another, for the pages at its slab's two edges in three arrays. Both neighbours write those pages in the same phase, and `memmove` touches both ends of its range first. Its barriers take as long again.
  While a page has one writer, only asking for a rank's edges together could shorten that. It was not built.
- Every stencil also saves its grids up to three times before they count as private. Saving them less would let a crash take more.

## A second round
Proofs now get past more code. Predictors were switched off in groups, over the whole suite, with 0.3 ms added to each hop. These are misses in single runs on a very busy machine, and a dash ran out of time.
The runs had 4 nodes of 2 ranks, and `--seed 23 --length 0.04 --size 0.5`.

- Group A is writing ahead of a trail, a scan's forewarning, and taking back a saved run. For lazy segments it also has writing behind.
- Group B is passes and shared ends.
- Group C is late and patient requests, and the two guesses at data that the node has never written: a lock's pages, and a run that passes whole between writers.

| | Strict | without A | without B | without habits | Lazy | Lazy again | without A | without C |
|---|---|---|---|---|---|---|---|---|
| stencil2d-zero | 335 | 362 | 297 | 275 | 205 | 216 | 227 | 194 |
| stencil3d-zero | 125 | 139 | 118 | 120 | 82 | 90 | 71 | 73 |
| stencil-fortran | 487 | 497 | 454 | 482 | 278 | 273 | 266 | 278 |
| farm | 321 | 301 | 370 | 339 | 330 | 316 | 305 | 305 |
| pipeline | 210 | 189 | 200 | - | 179 | 176 | 144 | 181 |
| transpose | 166 | 195 | 185 | 200 | 122 | 126 | 144 | 205 |
| inversion | 142 | 139 | 144 | 133 | 417 | 195 | 219 | 224 |
| table | 383 | 281 | 343 | 302 | 289 | 343 | 313 | 282 |
| ring | 452 | 422 | 403 | 374 | 485 | 472 | 445 | 411 |
| bricks | 1,190 | 1,216 | 1,039 | 1,191 | 929 | 935 | 919 | 991 |
| evolution | 3,193 | 3,239 | 3,195 | 3,282 | 2,551 | 2,474 | 2,605 | 2,548 |
| horizon | 1,793 | 1,709 | 2,568 | 1,794 | 2,456 | 2,057 | 2,752 | 2,318 |
| kriging | 2,011 | 2,064 | 2,019 | 2,080 | 3,220 | 2,569 | 2,722 | - |
| one_way | 811 | 775 | 770 | 851 | 819 | 768 | 756 | 785 |

Six of the programs then ran lazy at `--length 0.15`, with the parts of group C off singly. The inversion's misses ranged from 127 to 2,725 whatever was off, so they show nothing, here or in the first round.

| Predictor | Verdict |
|---|---|
| writing ahead of a trail; a scan's forewarning | Deleted. Only the inversion had spoken for them. The shard's `Forewarn` stays, for buffers that are filled piece by piece. |
| a lock's pages; runs that pass whole | Deleted, with all that shards remembered of locks. The Fortran stencil had 826 misses without them, against 808 and 845. A crash can now take less from a lazy segment. Code without a proof waits for each page the first time that its node writes over another's data. |
| late requests | Deleted, and brought back. The suite did not need them, but the simulator's stencil has no proofs, and three seeds of eight went from 17, 12 and 13 hops a step to 39, 16 and 17. |
| patient requests | Kept. Without them the 2D stencil had 718 misses against 607, and the Fortran one 913. |
| working sets | Kept. Without them the Fortran stencil had 987 misses, and the pipeline 319 against 250. |
| habits | Kept. Without them the ring had 2,095 faults against 1,051. |
| passes and shared ends | Kept. `horizon` needs one of them, and passes are for seqlocks, which the suite lacks. |
| taking back a saved run; writing behind | Kept for code without proofs and for sweeps larger than these, which have tests. The suite gains nothing from them. |
| scans, bulk for random reads, pushes | Kept, and not measured again. |

A pushed run used to be mapped in growing steps, to measure a length that nobody needed. That cost PSRDADA's reader 40 faults for each buffer. Its faults fell from 3,355 to 2,090 once pushed pages counted as foreseen, together with a change to its header's pin.
