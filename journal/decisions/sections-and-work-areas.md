# Short sections, work areas and cliffs in strict segments

## The problem
Ordinary jobs took 4.5 times the kernel's time with default settings. Each wait of each thread was traced, with six ranks on two or three nodes and eight cores.
The machine was very busy throughout, and one run's time varied by three times. So **counts are the evidence here,** and times show only large ratios.

| Waits of `depthmig`'s workers, in one run | Count | Seconds |
|---|---|---|
| visits to the status page | 13,900 | 7.9 |
| unlocks, three quarters of it saving | 1,400 | 1.5 |
| misses on the image, a third of it proving | 1,700 | 1.1 |
| taking locks | 1,400 | 0.5 |

A section that changes 16 pages, and moves them with its lock, took 1,400 µs: 250 to prove, 250 for the grant, 130 to map and run, 90 to protect and copy, 350 for the save and 300 to hand over.
Its floor is three trips and 64 KB twice, or about 500 µs. `bench/programs/run calls-lock-section calls-contended-section` times it.

## Proofs
| Cause | Change | Before; after |
|---|---|---|
| A brief proof reads about nine pages, and each read was handed to another thread. | The first read takes along those that the last proof from that place used (`LiveProcess`). | 80 µs; 30 to 50 |
| For `a[i] += x`, the code was first read and run to see whether the load leads to a store. The proof then found the same. | That is skipped where proofs pay, and otherwise stops at the store. | 85 to 120 µs; one reading of the registers |
| Long proofs ran at a program's priority, and waited behind agents' threads. | Up to eight have the agent's. | a proof took 6 to 10 times its processor time on full cores; 2 |
| A proof went on to its system call unless that was four times as far as its last page. | A long one is trimmed at 1.5 times. | `pipeline`: 10,000 to 15,000 steps; 6,500 to 9,000 |
| `random()` takes a lock, and every atomic instruction ended a proof. | One on a known word that only this thread can change is plain arithmetic. | 600 sections of 20 drawn stores: 11,970 misses; 780, in 0.44 of the time |

## Work areas
`scratch-packed` has areas that share their end pages, so no worker is silent. `memset` proves an area, but the sums into it are conditional, so each page that a neighbour's release takes costs a trip.

| Cause | Change |
|---|---|
| A release waited for a rewrite by the *usual* cost of a page, which the proven `memset` made ten times too low. | It also knows what each page that was taken has cost since. |
| Each look took checksums of whole pages, out of the writer's cache. | A page that has changed at its start and its middle is sampled by 64 bytes. If the samples stay the same for half the wait, whole pages are read again. |
| A process that can never be silent gave up its pages to try, at its 64th and 256th miss of *every* task. | It tries at each of those counts once in its life, unless it has lost an area of three extents or more. |
| The price of such a restart left out the pages that had just come, so each regain in bulk caused one. | They count, and the price doubles with each restart of a process whose pages come in bulk. |
| Releases waited for pages that a section had finished with. | They stop after three waits in vain, until the process loses a page that it needs. |
| A long `memset` was saved behind as a sweep, and the sums then paid a trip for each page. The pause after that was used up by the sweeps of a task or two. | After 64 such trips the pause is 4,096 sweeps. |

These were measured in two steps, and not one by one.

| | Before | First three | First four |
|---|---|---|---|
| `scratch-packed`, misses | 8,400 to 8,700 | 5,500 to 5,700 | 4,000 |
| `pipeline`, pages given up in restarts | not counted | 7,400 | 370 |
| `kirchhoff`, the same | 4,300 | 550 | not counted |
| a tiled factoring of 52 MB, pages dropped and fetched again | not counted | 53,000 | 25,000 |

The fifth halved the waits for rewrites in `depthmig`, from 414 to 197. With it the factoring took 2.3 times the kernel's time, in place of 4.9.
With all six, `scratch-packed` had 4,300 and 6,300 misses, against 8,100 and 9,200 in turn. `scratch-aligned` at three times its size had 7,400 against 9,400.
At ten times their size, with two tasks for each worker, both still lose most areas once in each task.

## Scans
A read of pages that other nodes write was mapped in steps of an eighth of its length so far, to measure it. The master's pass over a 10 MB image took 250 faults.
No forecast comes of strict pages, so their steps now double after the eighth page. `inversion` went from 685 faults to 513.

## What stays, and why
- **A conditional store costs a trip for each page, after each of its own releases.** That is about 85% of `kirchhoff`'s misses, and all of those in a despiking loop or a tile of maxima. `baseline` was faster because it guessed those rights.
- **A page whose writer returns only after 80 to 160 ms is saved in between,** because of the promise of 200 ms. Proven pages come back in bulk, so that is what is left of the factoring's loss.
- **A quarter to a third of `pipeline`'s waits for a rewrite fail,** mostly as the writer waits for an end page that it shares with another node.

## Not built
- **Asking for the first page during the proof.** The other pages would still wait for the proof and then a trip.
- **Reading a lock's pages alongside its take.** The right to write would still take its trip, and other nodes' copies would need recalls.
- **Sending the save with the unlock.** The next holder would wait for the pages anyway, and a release would take effect before its saves.
- **Keeping the pages of a neighbour that a new proof shows to be bound to write them.** That proof costs several times as much as the samples.
- **Witnesses for conditional stores:** running one lap for each page on real data. It needs floating-point values and a guard on the data that it read.
- **Looking for quiet pages every 45 ms.** It would keep pages for 135 ms in place of 80, for nearly twice the checksums.

## Wrong guesses
Emulation was expected to be a brief proof's cost. It is about 150 instructions, and under a third. The rest is looking at the process, with cold caches.
The doubling price of a restart first applied to every process. A scatter that reports its progress needs a restart after each report, and would have lost them.
Trying for a silence only once in a process's life raised the misses of `scratch-packed` at ten times its size from 25,000 to 59,000. Its silence lasts only until the area's last page, but that is long enough to get the area back before it goes quiet.
Trying again after any loss then undid the gain at the usual size.
