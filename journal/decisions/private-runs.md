# Private runs

## Problem
At 0.3.0 every `msgsnd`, and every `semop` that changed a value, saved all the node's written pages and gave up the right to write them. A stencil sent 10.8 GB where 0.16 had to cross.
A rank that only rewrote its own slab took 75 times the kernel's time, and a process that swept memory ran 57 times slower when another process on its node made calls.

The imaging example hid it: it writes only small tiles, under locks, and those have to be saved anyway.

Turning `save_before_release` off did not help. The same pages were then saved as quiet, and three-hop misses became six-hop ones.

## Choice
1. **A release saves what its own process wrote** (`Releaser`). Taking a `SEM_UNDO` lock is no release.
2. **A private run is not saved at a release.** It is 16 pages or more, written for the third time in a row, that no other node has asked for. Two writes are too few, since a result's place is often cleared first.
   Smaller runs are records, and are cheap to save.
3. **It is saved when the rewriting stops**, when another node asks, and when its writer detaches or exits.

To see the rewriting stop, one page of each extent is protected, a different one each time. The wait follows the run's own period, so a step of 500 ms is treated like one of 1 ms.

| Way to watch | Why not |
|---|---|
| checksums, as for quiet pages | a pass over all the memory each period, and blind to a write of the same value |
| protect the whole run | a fault and a remapping at each step |
| `PAGEMAP_SCAN` with asynchronous write protection | not tried: it cannot be mixed, in one mapping, with the synchronous protection that coherence needs |

## What it gains and costs
In the simulator, 300 pages rewritten and released 30 times are saved about 1,160 times in the first ten rounds, and never in the next twenty. Saving at each release would make that 9,000.
Turning only this piece off adds 3.5 hops to a simulated stencil step ([working sets](working-sets.md)). Real timings are with [the figures of 0.4.0](../measurements/figures-of-0.4.0.md).

The price is that a crash loses a private run although its writer has released it. Such pages give SIGBUS, and never read stale. At 0.3.0 a crash already lost pages of such a program 7 times in 10,
since it is nearly always in mid-step. `pages.strict_saves` restores the old rule for a job that restarts from memory between its steps.

A release also no longer covers other processes of its node. A process that hands data to a neighbour by pipe, and lets the neighbour announce it, has only the 200 ms rule.

## What went wrong
- The first probe fault lifted the protection of the whole run. The kernel then took a minor fault on every page. It now lifts one.
- Pages that a wrong guess had mapped counted as written. They became private, so a result that was later written there once was lost at a crash. The independent check found it.
  Counts now start again for pages that a run never reached, which makes learning longer: about 1,160 saves, from under 900.

## How often a crash loses a page
Ten crashes of a random node at a random time in each program's steady part: `bench/programs/run --crashes 10 --ranks-per-node 2 --length 0.4 --seed 5`, on 4 local nodes of a busy machine, at 6807885.

| Crashes with a loss (median pages; most) | 0.3.0 | Now |
|---|---|---|
| stencil2d-zero | 6 (2; 1,949) | 9 (3,765; 3,770) |
| transpose | 7 (41; 501) | 8 (500; 504) |
| pipeline | 6 (44; 118) | 7 (62; 109) |
| farm | 2 (0; 2) | 5 (0; 3) |
| inversion | 0 | 1 (0; 1) |
| ring | 0 | 0 |
| table | did not finish | 0 |

The stencil now loses the dead node's whole slab, as expected. The farm's rate was meant not to rise, and it did: with four more seeds, 20 crashes in 50 lost a page or three, against 9 in 50. That is a **miss**. The farm now waits less for its
reads, so more of its time is spent under locks, and it asks for a lock's pages ahead. We did not separate the two. The other stencils were not run.
