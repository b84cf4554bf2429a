# Delegation

## Problem
A stencil's halo has one writer and one reader, yet it went writer, head, tail, reader: three crossings of the network for each version, and six hops for a miss.
On 8 machines the 2D stencil sent 5.2 times what it must, and took 5.5 times as long as its twin. On local nodes a trace showed about 35 messages for each boundary and step,
and a profile that was flat: each agent spent 4 ms a step on two ranks whose arithmetic took 2. No one function was worth speeding up. There had to be fewer messages.

## Options

| Option | Crossings | A miss, in hops | Why not |
|---|---|---|---|
| as it was | 3 | 6 | |
| data goes straight, and the directory still records each version | 1 | 6 or more | no fewer messages, and the save needs the reader's word to reach the shard |
| move the extent to a shard whose chain is the pair | 1 to 3 | 2 or 4, by direction | needs a map from extents to shards, the council, and a chain for each pair |
| the writer runs a directory of its own for the reader | 1 | 2 or 4 | the writer's crash loses what the reader wrote and released |
| **tokens between the two, with the shard as umpire** | 1 | 2 | |

Only the last was built. The others were counted on paper.

## Choice
The shard notices pages that just two nodes use (`Sharers`), and with the third write that follows the other's use it *delegates* them. Each node's `Delegate` then speaks the directory's protocol to its own cache,
so nothing that predicts or saves had to change.

- Each page has two tokens: one to read, both to write. Safety is only counting. Who goes first is policy, and a disagreement about it costs a swap.
- A delegate sends its whole *wish* in each message, not changes to it. With ordered delivery the holder of a token always has a wish no older than the token, so there are no stale requests to cancel.
- A right that the cache gives back sends one token at once. When the partner confirms, either node alone has a token and the contents, and that is the save: two machines, in different failure domains.
- Anything unusual ends it: a third node, a suspect, a detach, five idle seconds, a shortage of memory. Each delegate stops listening, empties its cache, and *settles* with its tokens, versions and contents.
  One settlement frees every page of which it had a token. The others are lost if the partner is expelled, which are just the pages that it could have been writing. Versions decide if tokens were on their way.
- A delegation that ends within six writes doubles the turns that the extent's next one needs.

Pages written under a lock are left out, since many nodes take turns at them, and so are pinned pages. A thread that loses a page five times between two calls ends its delegation, since only the shard can pin it or show it in `top`. With three copies there is no delegation.

The price is that two crashes at once lose what those two nodes passed between them, and not only the shards that they held. They lose their slabs then in any case.

## What else a step waited for
With the hops gone, traces showed the rest.

| Change | What the trace showed |
|---|---|
| mapping ahead (`MapAhead`) | seven faults a step on pages that were already here, at 100 µs each. One fault now bears a forecast out, and maps the rest. Every eighth round still takes them all, so a run that is no longer used is noticed |
| rights at the first call | the last rank to reach a barrier asked for its next rights at the wait, which returned at once, and so waited a round trip. It now asks with its release |
| late pages in short steps | a step shorter than four waits never asked for its shared page ahead. It now asks after a third, and the neighbour keeps the page while its woken thread waits for a core |
| halos from cold | four planes read side by side looked like rows, and took 25 waits a step. A scan that had crossed the node's own slab read 460 pages into its neighbour's, which then had to be saved again |
| private at the second write | saving both grids once more was two thirds of the first steps' time. [Since deleted](private-runs.md#what-went-wrong), and the figures below include it |

## What each gains
Seconds on a quiet 32-core machine, with 4 nodes of 6 ranks and `--length 0.5`: three runs at 16083ba, with one piece turned off at a time. The kernel took 0.7 to 1.0 s.

| Turned off | stencil2d-zero | stencil3d-zero | stencil-fortran | MB sent by the three |
|---|---|---|---|---|
| nothing | 3.23, 3.33, 3.25 | 1.62, 1.42, 1.54 | 1.57, 1.59, 1.54 | 1,009; 346; 228 |
| delegation | 4.63, 4.52, 4.22 | 1.65, 1.80, 1.65 | 1.87, 2.35, 1.72 | 2,118; 629; 258 |
| mapping ahead | 3.53, 3.70, 3.16 | 1.40, 1.48, 1.38 | 1.59, 1.69, 1.63 | the same |
| early pages | 2.95, 3.37, 3.13 | 1.37, 1.36, 1.34 | 1.49, 1.70, 1.50 | the same |
| late pages in short steps | 3.18, 3.16, 3.14 | 1.23, 1.27, 1.45 | 1.68, 1.54, 1.45 | the same |
| rights at the first call | 3.26, 3.41, 3.14 | 1.38, 1.33, 1.31 | 1.59, 1.52, 1.43 | the same |
| halos from cold | 3.48, 3.25, 3.30 | 1.51, 1.44, 1.43 | 1.67, 1.56, 1.46 | the same |
| private at the second write | 3.50, 3.38, 3.25 | 1.55, 1.45, 1.44 | 1.67, 1.53, 1.68 | 1,200; 922; 500 |

So locally only delegation gains beyond the noise, which is about 10%: the first row always ran first, and is among the slowest. The others save round trips and bytes, which cost little there.

On 8 machines 1.6 to 2.1 ms apart, with 66 to 71 MB/s and `--length 0.3`, everything together, alternately with 671d199. Seeds 801 to 803, in seconds:

| | Before | After | Twin | Bytes against those that must cross |
|---|---|---|---|---|
| stencil2d-zero | 8.77, 6.43, 19.23 | 5.34, 4.51, 5.85 | 1.53, 1.69, 1.74 | from 5.8 to 7.6 times, to 1.7 to 2.4 |
| stencil3d-zero | 5.67, 15.62, 10.81 | 3.22, 6.30, 4.83 | 1.38, 2.72, 2.01 | from 5.5 to 8.2 times, to 2.1 to 2.4 |

In the simulator, a round of "write, send, read" went from 8.2 hops to 6.2, and a stencil's step from 16.8 to 9.8. Of those, 2 are the save and 7 or 8 are rank 0's three calls.

For the first 17 steps of `wave-is-learnt-cheaply`, as the mean of 16 seeds. Pages are in steps' worth of halos, beyond those needed.

| | Misses | Saved | Fetched |
|---|---|---|---|
| before | 69 | 35 | 24 |
| private at the second write, and a node's own slab feeds no scan | 92 | 16 | 10 |
| and halos from the slab outwards, 8 pages and a quarter beyond the miss | 45 | 15 | 6.5 |
| 4 pages and an eighth | 49 | 12 | 4.5 |
| 4 pages | 56 | 10 | 3.2 |
| 8 pages; a sixteenth was added for deep halos | 45 | 11 | 3.8 |

## What went wrong
- **I expected local nodes to gain most.** Delegation halved the bytes, and the time hardly moved on a busy machine. An agent there is bound by system calls on memory and by its own bookkeeping: see below.
- A refused guess made a waiting fault ask for it again. Against a shard that loop ran at the network's pace and went unnoticed. Against a delegate it never ended.
- **Sending the top halo early gained nothing,** and was deleted; 9626af8 has it. It went by the clock, two fifths into the step, so a thread that lost its core came back to find its pages gone. It was not timed by itself on separate machines, where it could hide half the transfer.
- Keeping pages for a woken thread also kept them for one that was waiting at its first fault. Two such threads held each other up for 10 ms.
- Fetching a halo at every miss beside a slab took eight pages from a neighbour that was writing them, in each step of the Fortran stencil. The shared page is missed in any phase, so it names no halo.
- **Halos slowed the transpose by a third.** Its slabs are thin, so every page lay near one, and no strided scan formed. A thread that misses 24 times in halos between two calls is now left to its scans.
- Delegating every page with two users hid false sharing from `top`, and kept two-node counters from being pinned.
- A smaller read-ahead near a slab, tried first, left the four planes unrecognised and gained nothing.
- Sending a release together with its delegated pages would save about one round trip of five. It was not built: a crash could then deliver the release and lose the pages.

## What is left
With six ranks a node dealt in turn, the 2D stencil has twelve boundaries a node and 2 ms of arithmetic. Its agents are busy for nearly the whole step, and one loop does it all.
Shares of an agent's samples, on a busy machine:

| Work | % |
|---|---|
| giving pages up: protect, count references, copy, punch | 13 |
| faults and mapping | 15, of which 5 read the thread's code and have since been cut |
| taking pages in, and delegates' bookkeeping | 17 |
| receiving, deciphering and dispatching messages | 12 |
| sending and ciphering | 10 |
| the barrier's calls | 8 |
| polling, clocks and the loop itself | 20 |

That is about 25 operations on memory and 14 messages for each rank and step, at 15 to 30 µs each on a virtual machine. Only a pager with a thread for each process would divide it, and that was not built.

## Thin slabs

Without privacy at the second write, `wave-is-learnt-cheaply` fetched too much on 10 or so of 100 seeds, where 37cc16e failed none. The first guess, that learning just takes two more steps, was wrong:
counting from the fourth step still failed 10. A slab was known only by a run of 128 pages within one extent, which a thin slab across a boundary may lack. With 64, five seeds of 100 still fail
(22, 48, 58, 66 and 69, with 1.6 to 2.1 times the pages needed). Their cause is not known, and the change has not been timed on the suite.
