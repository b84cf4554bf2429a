# One visit for a whole burst of stores

A visit ran at most 48 instructions, and ended at a call, at a store to private memory, or at a load through a pointer. So a tally with two calls in it took four visits. `snprintf` copies byte by byte from a private buffer, so it fetched the page, and a crash then lost it.
Figures are from single runs on eight cores of a busy machine, so the counts are worth more than the times.

## Options

| Option | Verdict |
|---|---|
| Send calls, and the top of the stack, to the shard. | Not built. One `snprintf` runs 1,600 instructions, with vectors and masks. It would not fit a datagram, every copy of the shard would run it, and each instruction would become part of the protocol. |
| Run the code on the node with the page's bytes unknown, and send what depends on them. | Not built. It would serve shared counters too. But it needs a second, symbolic meaning for each instruction, and stops at a branch on the page's bytes. |
| Let the thread run on a private copy of the page. | Its loads from the copy cannot be told from its stores, and its other stores would be seen first. |
| **Run the code on the node with a guess at the page, and send the bytes.** | Chosen. A worker's row changes only by its own stores, so the guess is right. The shard compares and copies, and knows no new instruction. |

A wrong guess ends the script before that load, and the answer brings the bytes around it. Words that several nodes change stay with programs: each place in the code compares the two ways, and rests for twice as long after each failure.

## Why it is exact
- **Faults.** A rehearsal ends before any step that could fault or trap, or that touches memory which is shared, has a protection key or a userfaultfd, or is the kernel's `rseq` area. The thread goes on from its last access to the page, and takes that step itself.
- **Signals.** The thread is held from before the rehearsal until its private stores and registers are in place.
- **Threads and devices.** With either, a rehearsal uses no memory that can be written.
- **Writes from outside.** A load from the page passes only if those bytes have not changed since the private pages were read, as for [variables](threads-and-variables-at-hot-pages.md#variables).
- **Reads from outside.** Private stores are made after the script, so a part ends only where all of them are in stack frames that have returned. A rehearsal also ends at a locked step, and at one that may change stacks. The first version [lacked this rule](../bugs/flag-passes-private-buffer.md).
  Making the private stores first would only turn the order round, and a declined visit could not take them back.

## What it gained

| For each post, on three nodes | Visits and misses before | After | Time before | After |
|---|---|---|---|---|
| a tally with two calls of `rand_r` | 3.98, 0.09 | 1.00, 0.08 | 2.6 ms | 0.4 to 0.7 |
| `snprintf` | 0.80, 0.86 | 1.00, 0.08 | 1.9 ms | 0.8 to 1.4 |
| a store and `stpcpy` | 2.00, 0.08 | 0.99, 0.09 | 1.1 ms | 0.5 to 1.0 |

The program is `tests/memory/poster.c`, whose own checks make 0.08 of those misses. These figures, and those below, are from before the rule for private stores. It left the visits of these three as they were. But gfortran's internal writes change the heap between their stores, so they fetch the page again.

On 24 nodes with 1 ms of delay, 72 workers each ran `snprintf` into one page about ten times a second. A post's median wait fell from 2.5 s to 14 ms, and the posts rose from 11 a second to 595.

## What a visit costs

| Median in µs, for an atomic add | Reading the code | Stopping the thread | Packing | The trip | Letting go |
|---|---|---|---|---|---|
| at first | 61 | 24 | 8 | 107 | 20 |
| the code and the `rseq` word read in one hand-over | 46 | 24 | 8 | 89 | 18 |
| the thread stopped while its code is read | 46 | 10 | 7 | 90 | 19 |

The last two rows are from one run, in which visits took turns. The trips of the first differ by noise. The fault's way to the agent and the thread's waking are not counted.
A script adds about 50 µs to packing and 20 to 60 to letting go, for the private pages and the vector registers. Each instruction adds about 0.1 µs, so a whole `snprintf` packs in 250.

We did not send the command before the thread has stopped. That would save the remaining 17 µs. But a thread that sleeps while the kernel writes a signal's frame looks like one that waits for the page, and would repeat its store.

## Pages that moved when they should have stayed
- **A search of a table.** A loop that ran 1,024 steps counted as a burst, so `bricks` visited, fetched the page to read, and fetched it again to write. A loop that has not stored now gets 4,096. With six ranks, its misses fell from 1,121 to 508, and its visits stayed at 1,600. With 24 they fell by only 8%.
- **Workers that also read their status page.** Four loads in a row started 64 copies, however many stores had come before, and each heartbeat then had to recall them. A node now remembers up to eight lost trips. A division by a word of the page also fetched it, and scripts now carry bursts of loads.
  Together these took the fetches of `depthmig`'s status page from 247 to 8 in 120 shots. They were not counted apart. The first made no clear difference to `evolution`.
- **Guessing from the node's copy** should have made each update in `bricks` one script. Its visits were 2,179 without and 2,320 with, because most scripts ended after ten steps. [The patch](scripts-for-bursts.patch) was dropped.

## What is left
A shot of `depthmig` still makes 21 to 32 visits, of which 17 are lone heartbeats. At an estimated 230 µs each with both wake-ups, that is a fifth to a third of a 25 ms shot. Only a store that the thread does not wait for would remove it, and its later stores could then be seen first.

`farm`, `horizon`, `kriging`, `decon_service`, `eikonal` and `triggers` made no visit. `ring`, `one_way` and `binning` made few. With 24 ranks and `pages.pin = false`, `pipeline` took 1.5 times as long and `statics` the same. `bricks` and `evolution` were faster in one run and slower in another.

## Checks
`RehearsingProcessor` in `unit.x86` compares each new instruction with the processor, an AMD EPYC with AVX-512. Jumps and calls are checked only by `Rehearsing` and by `memory.status_pages`, which runs libc's SSE2, AVX2 and EVEX routines against a private twin.
The simulator's counters use scripts for some additions, and it catches `unchecked-script`. No processor with a shadow stack was tried. Such a thread is not rehearsed.
