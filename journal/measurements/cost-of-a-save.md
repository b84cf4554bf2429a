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

## A second round
On 32 idle cores, with 4 nodes of 6 ranks and seed 89. Our guess had been that one worker serves both directions of a connection. **That was wrong.** These are seconds at a quarter of the length, in two runs. The kernel takes 0.36 and 0.33.

| Each alone | Fortran stencil | 3D stencil | Verdict |
|---|---|---|---|
| no change | 5.30, 5.38 | 2.61, 2.55 | |
| a connection for each direction, and 8 workers | 5.58, 5.71 | 2.57, 2.55 | dropped |
| that, and workers for all bulk | 5.51, 5.79 | 2.55, 2.61 | dropped |
| those, and workers poll for 300 µs | 4.93, 5.32 | 2.32, 2.31 | the polling is kept |
| 4 threads that copy pages out, not 2 | 5.56, 5.50 | 2.52, 2.61 | dropped |
| no limit on the bytes in flight | 5.59, 5.37 | 2.60, 2.72 | dropped |
| no mapping on workers | 5.44, 5.51 | 2.59, 2.55 | dropped |
| a sweep is saved in whole extents | 5.44, 5.53 | 2.28, 2.40 | kept |
| no checksums of a sweep's pages | 5.37, 5.57 | 2.52, 2.51 | [a release lets it pass](../decisions/sparing-neighbours.md#sweeps-beside-releases) instead |
| no restarts for a silence | 5.49, 5.56 | 2.44, 2.61 | kept for sweeps only: `pipeline` lost 8 to 20% |

The loops were awake for 84% of the Fortran run. In a profile on busy cores, page tables and reference counts were 15% of a loop's time, checksums 10% and deciphering 5%. The rest was spread thinly over what each message and fault costs.

A later build had all that was kept, and cheaper proofs too. Each column changes one thing in it. These are medians of three, with the range.

| Seconds | Kernel | All | With OpenSSL's records | Workers never poll | More connections and threads | A fault opens 3 MB |
|---|---|---|---|---|---|---|
| Fortran stencil, length 0.25 | 0.34 | 4.60 (4.27-4.77) | 5.08 (4.90-5.26) | 4.75 (4.60-4.80) | 4.92 (4.57-4.94) | 4.51 (4.47-4.73) |
| the same with one node's ranks | | 2.68 (2.63-2.75) | 2.92 (2.90-3.33) | | 2.54 (2.42-3.04) | 2.62 (2.47-3.07) |
| 3D stencil, 0.5 | 0.70 | 3.88 (3.71-4.00) | 4.45 (4.34-4.55) | | | 4.11 (3.90-4.22) |
| the same with one node's ranks | | 2.70 (2.61-2.77) | 3.11 (2.77-3.38) | | 2.74 (2.73-2.81) | |
| 2D stencil, 0.4 | 0.80 | 4.65 (4.41-4.69) | 5.13 (4.85-5.31) | | | |
| `slab`, 0.08 | | 2.27 (2.24-2.28) | 2.53 (2.49-2.56) | 2.54 (2.28-2.66) | | 2.30 (2.22-2.37) |
| `pipeline`, 0.2 | 0.33 | 2.20 (2.14-2.34) | | 2.29 (2.22-2.29) | | |

With lazy segments, those stencils took about 3.3, 1.8 and 2.3 times the kernel's time, and `pipeline` 4.6.

**TLS records of our own** were built properly this time (cdf08e30 and c9f87f19). OpenSSL made the handshake, and 130 lines did the records of TLS 1.3, with changes of key, straight from and to the pages. They were tested against plain OpenSSL, and fuzzed.
They gained 9 to 15% above, 19% in a first fill, 5% in a first read, and lost 3% in a rewrite. We had set 15% as the price of keeping such code, and only two rows of nine reach it, so **it is removed, and the product is the column with OpenSSL's records**.
It had also refused a server's session tickets, which only a test of `keyspan doctor` showed.

## The floor
`save-floor` has only the work that no strict save can avoid: opening, the writer's faults, protecting, one copy, the cipher and TCP. Each writer has two threads of its own, and there is no agent. These are from the same runs, when it still ciphered with our own records.

| Writers | Floor, GB/s in all | Its µs of processor time a page | Keyspan, GB/s in all | Its agents' µs, with polling |
|---|---|---|---|---|
| 1 of 16 MB | 0.75-0.77 | 9.5-9.6 | 1.06 (`slab`) | 11 |
| 6 of 3 MB | 2.5-2.9 | 10-12 | 1.0 (Fortran, one node) | 13 |
| 24 of 3 MB | 6.0-6.1 | 15 | 2.4 (Fortran) | 17 |
| 24 of 11 MB | 6.6-6.9 | 14-15 | 2.7 (3D) | 19 |

The floor's time includes its writers'. For one writer it is no floor, since Keyspan copies and ciphers on separate threads.

- **7 µs a page is out of this guest's reach,** and so is 2 GB/s from each of four nodes that share it: the bare work gives 1.5 to 1.7.
- **One node could reach 2 GB/s, and gets half of that.** More workers change nothing, so the limit is the writer's one loop, or the waits for it. That is the next bottleneck.
- Pages cross 1.00 times in `slab`, 1.07 in the Fortran stencil, and 1.13 to 1.16 in the others, whose short runs include the time before their heads move.
- At the floor's rates, the saves alone take 5.9 times the kernel's step in the Fortran stencil, 2.5 in the 3D one and 2.5 to 2.8 in the 2D one. The computing needs the same cores, which adds up to 1. So the 3D stencil's goal of 3.5 is about its floor, and the others' goals of 10 and 6 are misses with room left.

**`pipeline` is not bound by bytes.** Each gather takes each of four locks twice, so a hold had 3 ms where the goal allows 1. A trace gave 0.3 ms from the lock's answer to the next fault, 0.4 to stop the thread, 0.45 for its visit to the ring, and 0.3 until its unlock arrived.
Those 1.5 ms alone are 3.6 times the kernel's time. Two calls in five also waited about 2 ms for saves.

**PSRDADA misses its goal of 5.** It moved 1 GB through eight buffers of 4 MB in 6.8, 7.5 and 7.8 s, against 8.9, 9.1 and 9.6 before these changes and the work on pinned pages. The kernel took 0.53 to 0.63. These took turns on four busy cores, and it was never timed on idle ones.
In a traced run of 5.1 s, a buffer took the writer 20 ms. About 5 were its own reading, copying and faults, 3 its release's saves, and 4 the rights to its four pieces. Most of the rest was two or three misses on the ring's header, and two calls. The first two parts alone are 3.5 times the kernel's time.

**The writer's loop** spends a quarter of its time in page tables, in a profile of one node's ranks on busy cores. It can also wait for a mapping worker before it protects the extent behind.
Putting that off for 400 µs halved those waits, from 73-92 ms to 28-48 in runs of 3 s. That did not show in the time, and was dropped. Protecting and counting on a worker was not tried.

Sending a small save to the whole chain at once would save a hop for writers that do not head their shard. It was not built: a repeated `Return` would
have to be harmless, for one hop in twelve.
