# One rule for lazy segments

## Problem
In 0.7.0 a release saved a lazy segment's pages, except *private runs*: 64 KB or more that three releases in a row had found changed. A stencil with a barrier has releases in between that find nothing changed. So it saved as many bytes as with strict segments, and took 9 to 19 times the kernel's time.

## Options

| Option | Why, or why not |
|---|---|
| count releases more loosely | That is what 0.6.0 did, and it [lost pages that the manual called safe](../bugs/lazy-run-not-in-a-row.md). No count can tell that case from a stencil. |
| make `lazy` strict, and add a third kind | Scripts that say `lazy` want speed, and the manual offered it only to jobs that restart after any crash. Such a job gains nothing from the pages that happen to survive. |
| **no call saves or awaits a lazy page** | It is one rule, and needs no counts, checksums or probes. |

A detach or an exit saves what its own process wrote, and not its node's other pages, or a helper that exits at each step would make a stencil save everything.
Nor does a timer save pages: checksums cost a pass over memory, and a step that outlasts the timer would be saved every time.

Reads are never stale, because nothing changed at the shards. A page that a node may write is lent, and a lent page is lost with its node.

## What it gave
Counts are for each step, with six ranks on three nodes and a tenth of the data (`tests/counts`), as the least of two runs. They include [the new guesses](guesses-for-lazy-jobs.md).

| | Bytes, 0.7.0 | Now | Misses, 0.7.0 | Now |
|---|---|---|---|---|
| `stencil2d-zero` | 2.8 MB | 0.8 MB | 14 | 11 |
| `stencil3d-zero` | 9.0 MB | 2.1 MB | 14 | 16 |
| `stencil-fortran` | 10.6 MB | 0.3 MB | 24 | 15 |
| `triggers` | 0.38 MB | 0.07 MB | 17 | 9 |
| `kriging` | 1.3 MB | 0.8 MB | 35 | 16 |
| `farm` | 0.64 MB | **1.7 MB** | 10 | 11 |
| `horizon` | 5.3 MB | **8.3 MB** | 146 | 116 |

The last two send no more in all. Their inputs used to be saved by the barrier that ends the set-up, and are now saved when they are first read, in the part that is counted.

**A release still sends ahead the pages that another node used last time,** and does not wait for them. An earlier trial had found no gain in that. But in one run of each on eight busy cores, leaving it out took `ring` from 1.3 to 2.5 times the kernel, `transpose` from 1.7 to 2.5, `pipeline` from 2.1 to 3.3 and the 3D stencil from 2.2 to 2.8.
The Fortran stencil and the slow 2D one seemed to gain instead, but their runs on the bare kernel varied by more than that.

A guess to read may take a lent lazy page that has never been saved. Without that, every guess at a master's input was refused, and a pass over rows took up to 27 waits, where it had taken under 15.

## Checks
- The simulator reads each page's saved copy after its last writer has left. The planted bug `forgetful-detach` saves only what was written since the last call.
- `slab-is-saved-only-when-it-is-wanted` crashes a writer after twenty releases, and demands SIGBUS unless it had left or been read.
- The tests that bounded a lazy segment's losses by runs and habits went with that promise. They still check every value that is read.
