# What a save costs

The goal was 2 GB/s from a node, with 1.1 crossings and 7 µs of the agents' time for each page.

## Each trial alone
On 32 quiet cores of an AMD EPYC guest, with 4 nodes. Each rank rewrites a slab of its own, and all then release. Each cell gives the GB/s
that a node saved, as the median and the range of three runs, and then the agents' µs a page on their loops and their workers. The loops' time
includes polling. The commit "Try eight ways to make saves cheaper" has the switches and the probe. Rights did not yet come in bulk.

| | One rank, 16 MB | Six ranks of 6 MB | Six on each node | Verdict |
|---|---|---|---|---|
| heads where they hash | 0.48 (0.47-0.52); 9.7 + 10.0 | 0.82 (0.74-0.91); 8.1 + 11.7 | 0.49 (0.46-0.53); 5.7 + 14.1 | |
| [heads at writers](../decisions/heads-at-writers.md), as in all below | 0.50 (0.45-0.54); 8.1 + 5.5 | 0.74 (0.74-0.75); 7.3 + 6.2 | 0.57 (0.50-0.59); 5.4 + 10.1 | kept |
| huge pages for blocks | 0.51 (0.45-0.55); 7.7 + 5.1 | 0.77 (0.70-0.83); 7.1 + 5.9 | 0.57 (0.50-0.60); 5.3 + 9.6 | dropped |
| frames sealed without TLS's records | 0.56 (0.53-0.60); 6.9 + 4.0 | 0.91 (0.85-0.91); 6.4 + 4.8 | 0.66 (0.63-0.66); 4.8 + 7.8 | dropped |
| no polling for pages | 0.52 (0.51-0.53); 7.4 + 4.8 | 0.86 (0.78-0.92); 6.6 + 5.6 | 0.59 (0.57-0.63); 4.7 + 8.7 | dropped: misses need it |
| workers at any load, as in all below | 0.51 (0.50-0.53); 4.8 + 8.7 | 0.85 (0.82-0.88); 4.5 + 8.6 | 0.60 (0.60-0.61); 4.9 + 9.8 | kept, from 512 KB |
| a connection for each direction | 0.54 (0.51-0.56); 4.6 + 8.5 | 0.74 (0.74-0.81); 4.6 + 8.8 | 0.58 (0.56-0.63); 4.8 + 9.7 | dropped |
| a window of 32 MB, not 8 | 0.53 (0.51-0.56); 4.8 + 8.6 | 0.76 (0.72-0.80); 4.5 + 8.5 | 0.64 (0.62-0.64); 4.8 + 9.4 | dropped |
| copying from a mapping, not by `pread` | 0.53 (0.50-0.58); 4.8 + 8.1 | 0.66 (0.65-0.75); 4.7 + 8.5 | 0.64 (0.54-0.64); 4.6 + 9.1 | dropped |
| all but the polling together | 0.54 (0.53-0.58); 5.0 + 6.2 | 0.86 (0.82-0.90); 4.6 + 6.4 | 0.62 (0.54-0.69); 4.7 + 7.3 | |

I expected the copies to set the pace. They do not: with all of them off it, the writer's loop still took 4 µs a page, about half of that for
faults, of which there was one for 32 pages.

**Sealing frames ourselves** saves 2 to 3 µs a page and gains 12 to 23%. It replaces TLS's record layer with one of our own, and the trial never
changes its keys. That is not worth a protocol that nobody has reviewed. This kernel has no TLS of its own. Within OpenSSL, plaintext now goes straight
to its block, which removes one copy of seven.

**Huge pages** cut the first touch of a block from 2.3-3.0 µs a page to 0.3. But on a guest that returns free memory to its host it rose to 10-16 µs.

## After rights came in bulk
These are from four cores of a very busy machine, so only the counts are sure.

| | Before | After |
|---|---|---|
| `slab`: the agents' µs a page, with polling, for all changes together | 21 | 8.8 to 12 |
| `slab`: GB/s, the same | 0.36 | 0.71 to 0.94 |
| receiving a page on one thread, with plaintext going straight to its block, in µs | 1.03 to 1.09 | 0.96 to 1.07 |
| `slab`: the loops' ms a step, with exact garbage, in four pairs | 24.2 to 27.2 | 21.1 to 25.4 |

Sending a page takes 1.2 µs on one thread. Keeping OpenSSL's buffers, or the connection's, between writes changed neither figure.

**Exact garbage.** A shard packs an extent once it has replaced as many pages as it holds. It counted every replaced page, unless one save replaced them all.
A streamed sweep saves each extent in two parts, so head and tail both copied it after every rewrite: 9% of the writer's loop. A shard now remembers which
pages came together. The wall time did not change in those pairs, and was worse in three earlier ones under a rising load.

## What stops 2 GB/s
It was not reached, and the last changes were not timed on quiet cores. This is calculated from the figures above.
- A page costs its own program 1.6 µs, for the fault that follows lifted protection. So one rank cannot pass about 1.8 GB/s.
- The writer's loop needs about 1 µs to protect a page, open it and count its references.
- One worker at a time serves both directions of a connection. While all of 4 nodes write, workers take nearly 10 µs a page, mostly on three connections.
  That allows about 1.5 GB/s. A connection for each direction is the next thing to try again, now that the loop no longer hides it.

Sending a small save to the whole chain at once would save a hop for writers that do not head their shard. It was not built: a repeated `Return` would
have to be harmless, for one hop in twelve.
