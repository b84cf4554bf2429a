# Routes: tiles, bands and strides

## Problem
A grid that is cut in both directions has, in every row, pages that two ranks write in the same phase. The `staggered` program took about 1,000 times the kernel, at four serial misses a row.
[Working sets](working-sets.md) give up after 24 runs, and nothing kept two neighbours from taking each page back and forth. A tile's rows were also too short to be [private](private-runs.md), so each release saved the whole grid.

P4 allows one writer for a page. So each shared page must move once or twice a phase, and all that can be gained is to move them in bulk.

## Choice
`Routes` records an interval that writes 40 runs or more, or 40 pages that other nodes write meanwhile, as a list of extents in the order of first use. A few faults that fit a route start a *lap*.

- **A window of 1 to 2 MB is asked for ahead**, and each extent is mapped at one fault. That fault is also how the node knows where the thread is.
- **The window is kept until the thread has passed it**, for at most 20 ms of running. The neighbour follows a few extents behind.
- **A waiting thread gives way to nodes that outrank its own.** The rank is the node's id with its bits reversed, so neighbours alternate and lines stay short.
- **Another node's data is taken only where the thread has overwritten another's before.** So the first pass still waits once for each such page, as [the rule for guesses](guesses-and-other-nodes-data.md) demands.
- **Only pages that faulted, or were mapped in measured steps, are believed.** The rest are guessed once, and dropped if unused. Every eighth lap lets each written page fault again, and every 128th each read one. At first writes were checked only at laps 15, 63 and every 128th, and the independent check lost rows that a thread had given up 100 rounds before.
- **A route must be seen twice.** With one round, three simulated histories in 6,000 lost a result that had been written once: a thread that writes at random makes a route, and its hottest pages then pass for retracing it.
- **Sixteen rows at a steady stride count as one private run.**

| Option | Why not |
|---|---|
| keep the whole set until the next call | Reasoned only: neighbours cannot overlap, and the tile below waits for its halo. A lag of the whole route timed the same where transfers dominate. |
| order by address, as `Holds` does | Reasoned only: a thread must keep pages *ahead* of the one that it waits for, which that order forbids. |
| several writers, with diffs merged at a release | It breaks P4. |
| routes for scattered reads | Built. The transpose took 6.3 and 6.8 s, against 3.5 and 4.0: it is quicker to fetch and map the gaps too. |
| a window of 256 KB, or of 8 MB; a lag of one extent | Within 5%. |
| write ahead after 16 strided pages, not 32 | It halves a band's first waits, but broke the tested bound on what a crash loses (38 pages for 7). |

## Measured
In the simulator, a rank with 128 rows waits 2 to 7 times a round, and saves only its shared pages. On 32 quiet cores, 24 ranks on 4 nodes, in seconds:

| | Before, times the kernel | Now | Kernel |
|---|---|---|---|
| staggered, `--size 0.1 --length 0.05` | about 1,000 | 3.06, 3.32, 3.57 | 0.02 |
| eikonal, `--length 0.05` | 29 | 3.10, 3.39, 3.44 | 0.24 |
| midpoint_sort | 13 | 2.96, 3.14, 3.24 | 0.27 |
| tomography | 3.2 | 1.09, 1.13, 1.29 | 0.37 |
| transpose | 3.6 | 5.30, 5.52, 5.54 | 1.13 |

These include delegation and other changes of the same days. With only routes turned off, eikonal took 4.5 s against 3.6. Staggered at full size took 13.8 s against the kernel's 0.19, and with ranks dealt in blocks, at a tenth of the size, 1.3.

**Strided reads** went from 0.33 GB/s a node to 0.74, 0.75 and 0.81; 0.3.0 had 0.80. Recalls were not the cause: each pass measured its rows anew. A read just beyond an earlier pass's rows now starts a pass
as wide as all before it, which took a 512 MB matrix from 2,900 faults to 420.

**[Random reads](random-reads.md)** are judged by a whole segment's density, which halves the misses of a 1 GB model, to about 450. They took 1.39, 1.58, 1.67 and 1.69 times a pass in order, and 2.64 on a disturbed host.

## What went wrong
- **The pager skipped the third page of every short run** that was partly mapped, and woke the thread before mapping the other rows. Each row then mapped its whole extent again, and the first version was slower than no routes.
- **A page that went back unused forgot that nodes write it in turn**, and cost a wait in the next lap. A route now remembers that itself.
- **Guessed run lengths hid the rows from the strided scan**, so the eikonal solver waited for nearly every page of its first sweep.
- **A fractional stride's margin mapped five pages for two**, and they passed for written. Narrow rows are now mapped as far as the shortest of the first twelve.
- **Three ways to wait in a circle** until the 100 ms limit, all found with tiles of under a page: a recall that was made for a lower node while a higher one queued behind it; a node that kept the copy whose upgrade it was waiting for; and `Holds` keeping a page for one instruction.
- **Giving way was remembered for a whole lap**, so two low nodes then passed half an extent back and forth for each row.
- **Pages that were granted singly each became a delegation**, with its own messages.

## What is left
All of these miss their targets, and only the first has a profile.

- **Staggered** takes 165 ms a half-step once its routes are known. Each node gains and gives up about 3,400 single pages in that time, and the agents' loops are the limit. The profile is flat:
  punching 7%, userfaultfd 7%, filling 4%, lock checks 4%, reading 3%. At the [5.3 µs](moving-a-page.md) of a page in a batch, the floor would be about 10 ms, 30 times the kernel. A low node often fills pages that it then
  gives up unused; filling only on use was not built. The first pass takes about 1 s.
- **Eikonal's** first two sweeps must be saved at each release, which is 1.2 GB. Its first takes 40 waits and 300 to 590 faults a band. Later bands take four calls and about three misses for 3 ms of work.
- **Midpoint sort** needs two serial waits a trace: a counter's, and then the place that it names. It has 2.7. Leaving out the read guesses of strided writers, nearly half its requests, gained nothing.
- **The transpose** sends 6 times what it must, since a rank's slice of a row is a sixth of a page and every node reads most pages. It took 3.5 and 4.0 s with routes turned off shortly before f470bdd, and 5.5 at that commit, where a trace shows
  hardly any route. The cause is not known: its first passes have 100 to 190 misses a rank.
- **Tomography** was not traced, and none of this was run on separate machines.
- Tiles of a page or less can take ten rounds to become routes, and a thread that makes no calls has none.
