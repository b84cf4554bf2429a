# What a release leaves out

## The problem
Code that no proof covers gets one write right for each round trip. Two things took rights away faster than that.

- **The quiet timer.** A study's scatter-add over 2,052 pages took 0.4 s, and over 2,931 it had not finished in 10. Pages went quiet while the thread waited for the others.
- **Neighbours' releases.** Each took every write right of its key space. At 600 releases a second, a writer never held more than about 15 pages.

Guessing rights back is ruled out, since a crash would then lose released data. So rights must not be lost in the first place.

## The rules
**Unused rights stay.** They are proven or blank. A release withdraws only its caller's. Releases used to forget all proofs; now a page leaves each proof when anybody opens it.

**Silent processes stay.** Nobody can know of a write until its process makes a system call, or writes a page that another can read. Three consequences shaped the code.

- *It is all or nothing for a process.* One saved page can tell a remote reader of every earlier write. With secrecy kept by page, each release would save the old pages, and so reveal the new ones to the next. A silence therefore begins only when the process has no writable page.
  One that suffers without a silence is *restarted*: all its pages are saved, once its losses exceed the price of regaining them.
- *The quiet timer must spare it too,* or one cold page would reveal the rest. It waits 16 times as long as the pages took to get, which also saves their checksums.
- *Stale mappings matter.* The process that initialised a segment maps all of it, and userfaultfd cannot unmap a page from one process. So a restart drops such pages from the node. A fault no longer maps ahead into another writer's area.

`sys_enter` has a BPF hook that sets a flag for each watched address space. As a silence begins, another program checks that no thread is in a call that could still pass data on, that nothing is pinned, and that there is no writable shared mapping but Keyspan's.
The hook took `getppid` from 187 to 331 ns on a busy machine, for every process there. So it is attached only after a process has had 64 write misses, or regained 8 pages, between two of its releases. It goes after 2 s without use.

**Pages that are written again stay.** Scratch areas that share an end page are never silent, nor is a process that reports its progress. For those, the release takes checksums, waits, and saves only the pages that do not change.
The wait is paid from a credit that the writer's own lost time builds up. A spared page buys a quarter of its cost plus its save, and a round ends after 100 ms plus its checksums. A release can meet two rounds.

**Sweeps are saved as they go,** if the thread has released a sweep before, or has gone 16 MB. One that comes back to such pages is left alone for 4, 16, 64 and then 256 sweeps. Unproven sweeps are never streamed, since their saves are a small part of their time.

## Results
32 idle cores, 4 local nodes, 24 ranks (2 in the last three rows), `--length 0.1`. Seconds, as the range of three runs. Both sides have the bulk look-ahead.

| | Kernel | Before | After | Misses, before and after |
|---|---|---|---|---|
| `scratch-aligned` | 0.24–0.30 | 1.65–2.01 | 0.60–0.77 | 38,000; 5,700 |
| `scratch-packed` | 0.21–0.25 | 2.04–2.38 | 1.13–1.23 | 42,000; 13,500 |
| `pipeline` | 0.17–0.20 | 1.76–1.78 | 1.28–1.67 | 3,400; 2,200 |
| `farm` | 0.20–0.23 | 0.54–0.59 | 0.50–0.53 | 2,050; 1,580 |
| `inversion` | 0.26–0.29 | 0.45–0.48 | 0.40–0.46 | 346; 342 |
| `stencil2d-zero` | 0.15–0.19 | 2.83–2.95 | 2.78–2.80 | 7,900; 4,800 |
| `scatter-beside-calls` | 0.08–0.13 | stopped at 4 | 0.72–0.97 | after: 3,150 to 4,960, for 2,930 pages |
| `sweeps-beside-calls` | 0.10–0.11 | stopped at 4 | 0.16–0.21 | after: 6 |
| `slab` | 0.10–0.13 | stopped at 4 | 3.09–3.22 | after: 200 |

The limit of 4 s includes the set-up, so `slab`, the only row that streaming alone changes, may have gained as little as a tenth. It saves 1.06 GB/s. The stencil is bound by its bytes.

These are single runs on four busy cores:

| Change | Effect |
|---|---|
| silence, against the quiet timer alone | `scatter-alone` has 2,995 misses for 2,930 pages. In the unit test, 100 to 6,000 pages take under two misses each. |
| rewriting, for small proven areas too | `pipeline` on one node sent 226 and 142 MB, in place of 334 |
| dropping stale mappings more than once | `scatter-beside-calls` went from 28,467 misses to 3,228–4,865 |
| all together | Filling 140,000 blank pages beside four releasing processes takes 2.8 s. [Earlier](../measurements/cost-of-the-holds.md), beside other releasers and under more load, it took 50. |

The rules were not otherwise timed apart.

## What failed
- The stretch of the quiet time first ran from the start of a silence. When misses became slow for another reason, it ran out while the process was still gaining pages. It now runs from the last miss.
- Stale mappings were first dropped once for each extent, and then once for each page. The first left the faulting page shared. With the second, the neighbour read its dropped header again and mapped the whole extent. A page now counts as really shared only if another process faults on it after a drop.
- The first build did not tell the record of writers about forks, so a child could signal through a page that it had inherited. The real test caught that; the simulator has no fork.
- The simulator's first check counted a remote execution as having seen stores that came while its answer travelled. One seed in 600 failed wrongly.
- A planted bug that let a change from before a release excuse a page was caught by only 2 seeds in 200. That is too few for CI, so `assumed-rewrite` took its place.

## Not built
- **Protecting pages to see them written again.** Each costs a fault, where two checksums cost about 3 µs.
- **Silent groups,** of processes that share pages only with each other. It goes beyond the promise, and one neighbour on another node would break the whole chain.
- **Harmless system calls,** such as reading a file. The promise says none.

## What stays slow
- A process that makes frequent system calls while it stores at random to more pages than it can gain in 160 ms. The promise of 200 ms holds for it, so that cliff remains.
- A process with a writable shared mapping of its own, as MPI ranks have, is never silent.
- `pipeline` takes 6.4 to 9.6 times the kernel's time. It still sends 12 times the bytes that it must. Its buffers share pages and its stages make calls, so a release waits for its neighbours' checksums or saves. That wait was not measured apart from the visits to its rings.

## Sweeps beside releases
At a barrier each rank makes two or three releases while its neighbours still sweep. Traces of the stencils showed three kinds of waste. [The times](../measurements/cost-of-a-save.md#a-second-round) moved less than the counts, which are from the Fortran stencil on four busy cores.

| Waste | Change | Count |
|---|---|---|
| A fault came at each extent's start, so the extent before went in two messages: all but a margin of 16 pages, and later the margin. That was also less than a plane of the 3D stencil, which goes back to its edges. | A fault opens 48 proven pages of the next extent too, and whole extents are saved. | 8,400 returns became 6,200, with the next two rows |
| A release took checksums of the extent that a neighbour was in, and then took the half that it had not reached. | If that neighbour usually passes its open pages within 4 ms, the release waits for its next fault or release, or three times as long as usual. It then saves them all. | 890 rounds of checksums became 540 |
| Sweeps were restarted for a silence that their own saves ended at once. Each restart dropped pages, which were fetched again. | A process whose waits are few for the pages that it sweeps is not restarted. | 44,000 dropped pages became 2,000 |

A program that fills a buffer by `read` and `memcpy` has a proof for one piece at a time, and waited at each for the reader to discard its copy. If its last two sweeps had one length, the next one's first fault now recalls the copies of all that length.
PSRDADA's three later misses in each buffer fell from 1.9 ms to 0.7. Having readers drop large runs by themselves was not built: a model that is read for long between updates would be fetched twice.

Two mistakes were found afterwards. The wait for a pass also applied to threads that got their pages one by one, and held up releases in `horizon`. And the search for private copies assumed that a run lies in one extent, so it missed the 48 pages: `test_a_private_copy_hides_no_write_of_a_run_that_crosses_extents`.

## Lent memory
Private memory that was earlier lent to a pipe with `vmsplice`, or to a zero-copy send, can pass word on without a system call. A child that told its parent so had 64 of its 512 pages saved by the parent's release.
The shim already sees these calls. It now makes one page of shared memory at the first, which the check for isolation finds, so the process is never silent, and all 512 are saved. Giving the pipe a copy, as for a segment's page, would change what Linux shows its reader.
A static program's calls at first reached the shim only once it might have a segment, since each costs 350 µs there. Memory that it lent earlier went unnoticed, and again 64 pages were saved. But the shim needs to hear of only one loan, so the tracer now sends it each address space's first.

## Tests
`src/core/pages/testing/sparing_test.cpp` counts misses and saves. `tests/memory/test_sparing.py` has a writer tell of its work in six ways before a release and a crash. The simulator tracks who can know of each store, and has five planted bugs for these rules.
