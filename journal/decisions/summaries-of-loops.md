# Cheaper proofs, and summaries of loops

## Problem
[Proofs](proving-a-loops-writes.md) served stencils and little else. We traced every fault of the five irregular programs, and of eight small ones of other kinds that we wrote to check them against.

- A proof of three pages took 0.5 ms or more, for two wake-ups and a list of all mappings.
- Having found its pages, a proof went on into private computing until its budget was spent. Its place then looked unprofitable and rested, so `evolution` waited for each page.
- `horizon` has five loops, three of them between two stores. A trial runs each loop about five times, so it never reached a second page.
- A row of a sparse matrix, or a bound in a shared header, ended a proof.

## What each change gained
These are counts from single runs of 4 nodes with 2 ranks each, on a very busy machine. [Times on idle cores](../measurements/irregular-programs.md) gained much less.

| Change | Effect |
|---|---|
| Each place learns where its gains end, and explores further only now and then. | `evolution`: 6,000 write misses on its models became 2,500. A proof in `bricks` takes 740 steps, not 7,300. |
| A proof of under 3,000 steps runs on the event loop. It checks known mappings by BPF, and is refused any file page that was not read in the last 200 ms. | From trap to request in `farm`: 840 µs became 280. |
| A *summary* skips a counted loop that stores to no array, and forgets what that changes. | `horizon`: 14,200 misses became 2,700. Conjugate gradients: 365 in each iteration became 67. K-means: 390 became 38. |
| Laps begin at a loop's real head, from the function's flow graph, and not at any jump back. | A column of `kriging` takes 470 steps, not 1,200. |
| A loop's next trial starts from what it changed last time. | `horizon`: 8,500 steps became 6,600 under the judge. It did not show on a cluster. |
| A second irregular read miss fetches the nearby pages that the node had before. | Conjugate gradients: 900 read misses became 600. |
| A short slab's last page is left out of its proof, if the next slab starts there. | K-means on idle cores: 1.56, 1.43 and 1.63 s became 1.45, 1.22 and 1.45. Conjugate gradients: 2.6, 3.3 and 3.3 became 3.2, 2.5 and 2.3. |
| A fill of blank pages needs no proof even after its guessed rights have gone back. | Perl's 20,000 pages: 0.3 to 1.8 s became 0.24 to 0.32. |

A summary loses the loop's results and its reads, so a place tries a proof with and without them, and keeps the better. The counts for summaries are from before their rules were made stricter.

The price is in first proofs. A function's flow graph takes milliseconds, once in each thread, and a step now takes 70 to 95 ns. A process's first read misses can take 2 to 4 ms each.

## Tried and removed
History has the code of each.

| Design | Result |
|---|---|
| Go on past a store to an unknown place, and take loops like `n *= 2` to end. | An FFT between stores went from 8,000 misses to 600, but it [gave false proofs](../bugs/summaries-trusted-too-much.md). |
| Step over `malloc` and `free`. | With the design above, `evolution` had 96 write misses in place of 447. But an allocation can fail or make a system call, so a write behind one is not bound to happen. |
| When a sleeper gets a briefly held lock, save its neighbours' pages at once, and hold their writes until it unlocks. | On idle cores, a farm with a locked counter took 1.7, 2.0 and 1.8 s with it, and 2.0, 1.4 and 2.2 without. `bricks` did not gain either. `pipeline` took 1.07 to 1.26 s, against 0.92 to 1.06. |
| Let a blocking `msgrcv` pass its node's senders that wait for saves. | `horizon` took 3.0 to 3.8 s with it, and 3.2 in one run without. |

We did not build proofs of reads alone. The traces showed that scans already fetch a record in one or two misses.

## The cliff that stays
A thread stores at random to *N* pages, and makes system calls often enough never to be silent. A miss takes *m*, and a page is saved once it has been quiet for *T*, which is about 120 ms.
If the thread holds a share *f* of the pages, then (1 − *f*) ln(1 / (1 − *f*)) = *T* / (*N m*). That has a solution, at which the thread is stuck, once *N* exceeds e *T* / *m*: about 3,300 pages at 100 µs.
The promise of 200 ms bounds *T*, so no timer can move the cliff past about 5,400. `scatter-reporting` makes a call only every 100,000 stores, and took twice the kernel's time in one full run.
