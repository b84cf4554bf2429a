# Guesses for lazy jobs, and those that help strict ones

## Problem
With [one rule for lazy segments](one-lazy-rule.md), a wrong guess costs only time. Traces of three nodes with two ranks each showed what was left: single misses side by side, forecasts that came late, and faults that only measured a run.
The machine was too busy for times, so these figures are counts, from one run each unless they say otherwise.

## Kept

| Change | Kinds | What it gave |
|---|---|---|
| A thread's fourth separate miss in an extent asks for 32 pages around it, and the seventh for all. A missed page of a proof's reads asks for those again. | reads in both; writes in lazy | lazy `transpose`: 1,801 read misses became 91. The count was made stricter afterwards: see below. |
| A node with six written runs in an extent that nobody else has wanted asks for the rest. | lazy | `triggers`: 17 misses a step became 9, with the new rule. |
| A grant of one page names the run that was saved with it. | reads in both; writes in lazy | Buffers of new lengths take two waits each. `horizon`: 168 misses a step became 116. The other programs moved within their noise, since habits and locks already foresee their buffers. |
| Three pages make a sweep, which may run twice its length ahead and take other nodes' saved data. | lazy | Overwriting 16,384 pages of another node's takes under 150 waits, where it took one a page. Tiles under locks: 2.2 misses a turn became 1.9. |
| A sweep of a node's own pages takes no page that is lent. | lazy | A slab that ends on its neighbour's first page no longer takes the pages after it. No program's counts moved. |
| A call's cue leaves out which semaphore it names, and needs two samples. A pushed run, or one of eight pages, is mapped at one fault. | cues in lazy; mapping in both | A barrier of three semaphores had needed 18 steps to be learnt. 2D stencil: 1,872 faults on present pages became 1,489, and 2,614 became 2,097 with strict segments. |
| The page that two slabs share is asked for a third of the way to its use, at the earliest. It used to be missed in any short step. | lazy | In the simulator, over 12 shapes of stencil, a step's mean fell from 11.9 hops to 10.3. |
| A foreseen write gets no proof. | lazy | Not measured by itself. |
| Refused guesses go again only beside a new request, and in other extents only once. | both | Not measured by itself. |

Asking for write rights just in time is deleted. It kept released pages safe, which lazy segments no longer promise.

## Lost

| Try | Why |
|---|---|
| counting every miss toward a cluster | Sweeps and rows then fetched whole extents: four times the pages for rows of 16 in 64. Only misses that begin a run, outside any scan, count now. |
| claiming an extent after three runs | In `farm`, whose image every node writes, recalls of unused rights rose from 5 to over 400. |
| keeping all unused rights through a call | Other nodes' guesses were refused, and tiles took 2.9 waits a turn in place of 2.4. |

Two designs were not built. A shard could choose companions from a window that the node asks for, in one trip and not two; but the whole window would count as asked meanwhile, and other threads' guesses would skip it.
A holder could return a whole buffer at the recall of its first page; but it cannot see whether the buffer is in use again, and the same page may be the end that two slabs share.

## What is left
- A stencil's step has one miss for each shared end page, four faults on present pages, and about ten messages, for each rank whose neighbours are on other nodes. The Fortran stencil shares a page in each of three arrays, and each moves twice a step. With one writer for each page, only aligned slabs avoid that.
- `binning` and `eikonal` have two nodes in the same pages at the same time, so no guess helps them.
- A lock's pages that one node has written twice in a row stay with it, and the next node must recall them. Random tiles take 2.4 waits a turn, where they took 2.1.
- Blank pages still take a fault each, since opening one charges its memory.
