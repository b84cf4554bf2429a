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
Turning only this piece off adds 3.5 hops to a simulated stencil step ([working sets](working-sets.md)). Real timings are with [the figures of 0.4.0](figures-of-0.4.0.md).

The price is that a crash loses a private run although its writer has released it. Such pages give SIGBUS, and never read stale. At 0.3.0 a crash already lost pages of such a program 7 times in 10,
since it is nearly always in mid-step. `pages.strict_saves` restores the old rule for a job that restarts from memory between its steps.

A release also no longer covers other processes of its node. A process that hands data to a neighbour by pipe, and lets the neighbour announce it, has only the 200 ms rule.

## What went wrong
- For a while a run of 64 pages that held the node's own data was private at its second write, which spared a stencil one save of each grid; 37cc16e has it. It counted the write when the right was granted.
  A fault test then lost 65 pages that had been written once and released, most likely because a fork had saved them and a guess had taken them again. That cause was not proven, but the rule was deleted.
- The first probe fault lifted the protection of the whole run. The kernel then took a minor fault on every page. It now lifts one.
- Pages that a wrong guess had mapped counted as written. They became private, so a result that was later written there once was lost at a crash. The independent check found it.
  Counts now start again for pages that a run never reached, which makes learning longer: about 1,160 saves, from under 900.

- A short run at an extent's edge passed for long if the next extent's pages were merely open, so a record beside a fresh result stayed unsaved at its release. Now one test counts a run's unsaved,
  rewritten pages across extents. Counting all its rewritten pages would be simpler, but would make a table of records private although each release writes one.

## How often a crash loses a page
A crash loses a page if its node has a write right, or has asked for one. Counting crashes is slow and coarse, so a temporary log also measured that share of the steady part: the node's *exposure*.
Both ran 4 local nodes of 2 ranks on four overloaded cores, old and new side by side. Crashes are `bench/programs/run --crashes 10 --ranks-per-node 2 --seed N`, with `--length` 0.1 to 0.4, at cca7a4a.
Exposure is the mean of the four nodes in one run of seed 5, at cdb82d4; the inversion's is three seeds at cca7a4a.

| | Crashes with a loss, 0.3.0 | Now | Exposure, 0.3.0 | Now | Exposed seconds in the whole job, 0.3.0 | Now |
|---|---|---|---|---|---|---|
| table | 0 of 5 | 0 of 5 | 0% | 0% | 0 | 0 |
| inversion | 2 of 30 | 1 of 30 | 4 to 6% | 7 to 11% | 0.17 to 0.20 | 0.21 to 0.38 |
| ring | 5 of 30 | 2 of 30 | 16% | 10% | 1.0 | 0.4 |
| farm | 10 of 90 | 14 of 90 | 14% | 15% | 0.85 | 0.70 |
| pipeline | 8 of 10 | 10 of 10 | 70% | 86% | 4.3 | 2.9 |
| transpose | 9 of 10 | 9 of 10 | 85% | 94% | 6.0 | 3.5 |
| stencil2d-zero | 8 of 10 | 10 of 10 | 73% | 100% | 7.0 | 2.9 |
| the other seven stencils | not run | not run | 76 to 84% | 99 to 100% | 3.7 to 20 | 1.5 to 3.1 |

A stencil now loses the dead node's whole slab: 3,750 pages at the median, against 127.

**The farm** first lost pages in 20 crashes of 50, against 9. We suspected rights that were asked for with the lock, forecast too widely, or given back late. A trace showed none of them: for 97% of the exposure, a thread held
a lock and had faulted on its column. The exposed seconds were about those of 0.3.0, in a job that had become twice as short. But half of the critical sections waited or faulted a second time, since the loop
[was not proven](proving-a-loops-writes.md): its bound lay in an outer frame, or a habit kept the proof from being tried. With both mended, nearly every section takes one fault and one wait.

| Farm, seeds 5 to 7, run in turn | 0.3.0 | Before | After |
|---|---|---|---|
| exposure, 2 ranks a node | 19, 18, 30% | 28, 26, 36% | 22, 24, 29% |
| exposed seconds | 0.74, 0.86, 1.94 | 0.55, 0.61, 1.49 | 0.40, 0.64, 1.07 |
| exposure, 1 rank a node | 6, 5, 9% | 14, 11, 13% | 9, 10, 11% |
| exposed seconds | 0.19, 0.19, 0.34 | 0.17, 0.22, 0.23 | 0.12, 0.18, 0.20 |

What is left is one round trip, the thread's wake-up and its unlock, and a writer cannot do with less. So a farm job is less likely to lose a page than at 0.3.0, but a crash that does fall in it is up to 1.8 times as likely to.
By that second measure the rule that low rates must not rise is still **missed**.

**The inversion's workers** were exposed for 5 to 17% of their time, against 1 to 2%. They write one shared page after long work. A read of that page took the write right at once, and a timer asked for it tens of milliseconds
early, to save one wait. Now a read leaves a right that is not due, and no timer is set for more than 50 waits ahead, except in a process that has private runs. They are at 1 to 6%. The master's node is at 18 to 33%
against 13 to 16%, which was not looked into. That is a small **miss** too.
