# Working sets

## Problem
At 0.3.0 the imaging example ran at 1.1 times the bare kernel. Three plain programs, written without sight of Keyspan, ran at 4 to 10 times on
4 local nodes, and at 20 to 25 times a message-passing rewrite on 8 machines. A profile gave four causes.

- Pages came one at a time: 45 serial waits a stencil step, 9 a lock, 16 a buffer. One wait costs as much as moving 47 pages.
- Guesses ran into other nodes' pages. The stencil fetched 15 times what it needed, and all of it was recalled.
- A write, a `msgsnd` and a remote read took 17 serial hops.
- Every release saved all the node's pages. That has [its own entry](private-runs.md).

The imaging job hid all this because nine predictors had been fitted to it. It reads a model that never changes, adds to page-aligned tiles of one length,
and computes for long between calls. It has no halo, no buffer that passes through several processes, and no page that two owners share.

So the first step was a yardstick, `bench/programs`, written without sight of the page code, with a held-out set that stayed shut until the end.
On it 0.3.0 took a geometric mean of 11 times the kernel, and 63 at worst (a busy machine, one run).

## Choice
One learner, `WorkingSets`, replaced `Habits` and `Passing` (last in the parent of f8eb0e4). Read-ahead stays. A `Trail` records what a thread uses between two calls, and a *cue* names
the situation: the lock that it holds, the call together with its last interval of work, the fault that begins a run, or else the lengths of its last runs.
A page is expected once it has followed its cue several times running. An earlier prototype replayed the misses between two releases and slowed the pipeline, since a buffer's
end page names two buffers. Here an interval is recognised by the fault that starts a run, and an end page by itself forecasts nothing.

A trail learns by leaving the last eighth of a foreseen run unmapped. Those faults are local, and a forecast that stays right is trusted for 3, 15, 63, then 127 rounds.

The directory adds what only it sees (`History`): each page's last writer, the lock it was written under, and who wants its next version.

| Piece | What it does |
|---|---|
| forecasts | ask for the whole set in one request for each extent, with the rights that it will need |
| dropping | a node drops a copy after use if others write it between its uses, so they need no recall |
| pushes | a node that reads every version is sent the next one when it is saved |
| patient requests | asked before a barrier, they recall nothing and are granted when the page is free |
| with the lock | the pages of a lock that has been free four times are asked for alongside the call |
| late pages | a page that two slabs share is asked for just before it is due, since the neighbour needs it first |
| `SharedEnds` | a thread that makes many passes over a buffer gets both end pages together, and keeps them longer |

## What each piece gains
Hops a round in the simulator, beyond the work: the median of nine seeds, at 9a9445c, with one piece turned off at a time. The scenarios are in `src/sim/working_set_scenarios.cpp`.

| | write, send, read | lock, write, unlock | stencil step |
|---|---|---|---|
| everything | 8.2 (6.2 to 8.2) | 6.3 | 16.8 (11.2 to 18.2) |
| no forecasts | 10.4 | 9.3 | 22.8 (up to 39.3) |
| no dropping | 10.7 | 6.3 | 22.6 |
| no private runs | 8.2 | 6.3 | 20.3 |
| no pushes | 8.2 | 6.3 | 19.4 |
| no patient requests | 8.2 | 6.3 | 19.4 |
| no late pages | 8.2 | 6.3 | 19.0 |
| not with the lock | 8.2 | 9.2 | 16.8 |

These scenarios move few pages, so private runs count for far more on real machines. `SharedEnds` was not measured by itself.

## On 8 machines, as the work went
48 ranks, `--length 0.3`, one run each. The network changed from hour to hour, so read each column against its own twin.

| Seconds: Keyspan (twin) | cb8f130: 1.6 ms, 189 MB/s | 49ae4c6, traced: 2.6 to 4 ms, 60 MB/s | 9a9445c: 1.4 ms, 113 MB/s |
|---|---|---|---|
| stencil2d-zero | 24.9 (2.68) | 14.7 | 9.04 (1.55) |
| stencil3d-zero | 13.4 (1.75) | | 4.72 (0.96) |
| stencil-fortran | 11.2 | 8.0 | 5.20 |
| farm | 11.0 (4.30) | 4.28 | 2.87 (3.85) |
| pipeline | 24.0 (0.85) | over 25 | 10.15 (0.80) |
| transpose | timed out | over 25 | 6.87 |
| table | 23.0 | | 1.74 |

The first column came as a shock, since the simulator and the local nodes had looked healthy. Most of the next section was found by tracing those machines.

## Against 0.3.0, alternately
The same 8 machines at ad49c08, `--length 0.1`, seeds 701 to 703. Seconds:

| | 0.3.0 | Now |
|---|---|---|
| stencil3d-zero | 17.16, 23.57, 20.98 | 2.85, 5.64, 2.69 |
| farm | 3.51, 3.37, 3.66 | 1.52, 1.33, 1.31 |
| pipeline | 12.94, 10.20, 8.35 | 4.42, 4.98, 3.78 |

In one run, stencil2d-zero took 758 ms a step on 0.3.0, against 33 to 84 now (other seeds, and longer runs). The ratios to the kernel, the floor and the twins are in [the manual](../../docs/performance.md).

## The held-out set
It was first run at ad49c08, on those machines (1.7 ms, 85 MB/s, `--length 0.3`, one run). Times the kernel: snapshots 0.92, kirchhoff 6.7, midpoint_sort 16, tomography 31. Eikonal and staggered did not finish in 40 s.
So the gains carry over only in part. Those two were then read, and are no longer held out.

- **Eikonal** sweeps its own slab in bands of a page or two from each column, with a release after each band. No piece was long enough to be a private run, so it sent 500 times what it must.
  A band now counts if it totals 16 pages and lies in a long rewritten run. On 4 local nodes that took it from 10.6 and 11.4 s to 3.7 and 4.0, and from 7.9 GB to 1.0; the kernel takes 0.4 s.
  Counting any 16 rewritten pages of an extent gave 3.5 s, but would have left scattered records unsaved.
- **Staggered** cuts a grid into tiles in both directions. Each of its 450 rows has pages that two ranks write in the same phase, at about four misses a row, and a half-step takes 1.5 s on local nodes. It makes progress, and was left alone:
  with one writer for each page, we know of no cure.

## What went wrong
- **A hold outlived its step.** A rank kept its top page while it waited for its bottom one, a rule meant for one instruction that spans two pages. That put 48 ranks in series:
  150 ms a step, and 65 to 89 once a call ended the hold. Loopback never showed it.
- **Slow modes fed themselves.** Pages are saved after 80 ms of quiet. A transpose that waited for each page left the others quiet, so the next pass waited for each again.
  Now a thread that comes back to a saved run gets the rest of it: a simulated matrix went from 38 to 71 waits to under 25.
- **Late pages were asked for at half time.** On a slow network the neighbour was behind, and taking its page cost two more waits.
- **One dropping age for each page failed.** A halo page is read in one interval and written in another, so the age now depends on the last access.
- **Arrays of equal size were taken for rows** of one matrix, and the stride pointed at a fourth array. `Scan::split` tells them apart.
- **A sweep's overshoot recalled the neighbour's whole slab.** It now gets at most 32 copies of foreign pages.
- **A proof of a loop's writes turned write-ahead off** for the rest of the run.
- **Forecasts took too much.** The independent check saw a woken worker take a pool buffer that it had not been given, and a released record's right asked for again at once. A crash lost both. Neither is asked for now.
- **The estimate of a page's wait counted pages that were already on their way.** The better the forecasts, the lower it fell, until a lock's pages were given up on just before they arrived.
  That cost 7% of seeds their hop bound in "lock, write, unlock", and 1 in 300 since. The figures from machines predate the fix.
- **Writing ahead over gaps of five pages** would speed a matrix's first pass by columns. It broke the bound on what a crash may lose (55 pages for 7), and was dropped.

## What is left
- **Data still passes through the chain.** A halo crosses three times, and is rounded to pages: the 2D stencil sends 5.2 times what it must, and at 113 MB/s that is over half its time.
  Sending from writer to reader, with the reader's copy counting as the save, was not built. It is the next step.
- The Fortran stencil sends 63 times what it must. That was not traced, but it is about one save of its arrays, which happens while they are still becoming private.
- **A pool's first laps are slow.** Until a buffer has been handed on twice, each of its pages costs a round trip, because a guess may not take another node's data, and a loop that calls a
  function [cannot be proven](proving-a-loops-writes.md). A trace of the pipeline showed 50 such waits in a row. In a short run they are perhaps half of all misses.
- **The pipeline is bound by its rings' locks.** It takes 15 ms a gather on machines, whatever the run's length. That is two holds of one lock, at 5.5 round trips each: a hand-over, and 1.5 remote executions on the header page.
- In one stencil seed of 300 (184, at 99afa93), an exchange of heads took 270 ms where it should take 12 hops. The cause was not found.
- A filter that makes 40 to 100 passes over a buffer shares its end page with the next buffer's filter. While every store must be seen at once, we put the floor for that at about twice the kernel.
- Write, send and read takes 8 hops where the head is elsewhere, against a target of 6, because the release [waits for its save](saving-before-release.md).
