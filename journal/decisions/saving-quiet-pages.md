# Saving quiet pages without slowing steady writers

Some pages of busy processes are now [spared](sparing-neighbours.md).

## Problem
Two goals conflict. A page should be saved within 200 ms of its last write, and a program that keeps writing its
pages should run within 2% of the bare kernel. Nothing reports a write to a writable page.

## Options
| | |
|---|---|
| protect each page every period, and see whether it faults | a fault costs 11 to 80 µs, and writing a whole page well under 1 µs. Rejected on paper |
| save on a timer, but keep the write right | the page is still lost in a crash, since it may have changed. Useless |
| checksum 64 bytes of each page | cheap, but takes a page written elsewhere for quiet. Not built |
| checksum whole pages every 80 ms (XXH3) | built. Two equal sums mean quiet, so saving starts at most 160 ms after the last change. A wrong verdict only saves early |

## Large sweeps
Checksums alone cannot keep a program that sweeps a gigabyte: a slow sweep leaves each page quiet for longer than
80 ms, so it is saved, which keeps the sweep slow. Nor could a gigabyte be saved within 200 ms on any link that we
have. For such a set the two goals exclude each other.

So an extent that is written again within 10 s of being saved, with no release between, counts as swept. When more
than 64 MB is swept, the period of those extents grows in proportion: 1.3 s for a gigabyte. **They are then saved
later than 200 ms**, by up to two periods. Other pages keep the 80 ms period, and a release still saves everything.
A general back-off was rejected: it would also have delayed a single page that is written every 300 ms.

A first pass is different. Once a run is 16 MB long, the extents behind it are saved at once, and it stops asking
ahead while 16 MB is unconfirmed. That bounds what a long fill has at risk.

## Measured
`bench/run touched`, Keyspan over the bare kernel, one run each on a busy machine: writes 1.16 at 256 MB and 1.03 at
1 GB, reads 1.06 and 1.05. Ratios above 1 are noise, so this shows no slowdown but cannot resolve 2%.

On a quiet machine at d8bb6bd, 2 s of writes to 256 MB ran at 0.86 to 0.93 times the bare kernel's rate, in three runs.
Timing each of 50 sweeps of a gigabyte shows where (three runs in turn, on a busy machine):

| | first sweep | second | the quickest of the last 40 | faults after the third |
|---|---|---|---|---|
| Keyspan | 1.1 to 1.7 s | 0.85 to 0.93 s, with 262,000 faults | 66 to 78 ms | none |
| bare kernel | 1.1 to 1.3 s, with 262,000 faults | 0.09 to 0.14 s | 66 to 118 ms | none |

So the cost is paid once. The first pass is saved behind the writer, and the second sweep takes a minor fault on every page:
about 0.2 s for 256 MB, or a tenth of that benchmark. The next section is about that.
Whether later sweeps are within 2% is below the noise of these runs.

Random writes over a set much larger than a thread can fault in within 160 ms should never settle, since no extent
is mostly rewritten. That was not measured.

## The second sweep's faults
Lifting userfaultfd's protection clears its own bit, but leaves the entry of a shared mapping read-only. What can set the write bit
again, tried in a small program on 256 MB, in ms of processor time on a busy machine:

| After the protection is lifted | That step | The next sweep | |
|---|---|---|---|
| nothing | | 109 | a plain sweep takes 13 |
| `UFFDIO_CONTINUE` over the range | 0 | 119 | EEXIST |
| `MADV_DONTNEED`, then `UFFDIO_CONTINUE` | 58 | 18 | only the process itself can |
| `MADV_POPULATE_WRITE` | 53 | 18 | the same, and the shim has no thread to do it on |
| `process_vm_writev` from a null source | 82 | 17 | the agent can: the kernel pins the target for writing, then fails, having changed no byte |

None is free, so the cost can only be moved to another core. Saving without protecting is no way out: a page that may have
changed is lost in a crash, saved or not. The sweeps below are of 256 MB on 8 nodes.

1. **A worker goes through the extent that the thread has just been given** (402d994). Faults fell from 62,000 to 30,000-37,000, but the
   sweep took 106 to 128 ms against 89 to 105, on a busy machine. The two fight for one page table's lock. Rewrites were slower in a build that had it
   and one other change, 1.30 to 1.42 GB/s against 1.38 to 1.59. So f8029c0 took this part out.
2. **A sweep that has come round is shown all the extents that it has rights to** (4840a55), but for the first page of every
   other one, whose fault keeps the requests going. Workers take one page table each: in a profile with two to a table, half of
   their time was that lock. Kept.

| Quiet machine, f8029c0, nine runs each | second sweep, ms | its faults | later sweeps, ms |
|---|---|---|---|
| with attempt 2 turned off | 162 (140-185) | 65,000 | 19 |
| with it | 67 (58-80) | 7,600 (6,700-14,600) | 19 |

So the one-off cost fell from 143 ms to 48: from 7.2% of the benchmark's 2 s to 2.4%, against a target of 2%. The benchmark itself gave
0.90, 0.91, 0.93, 1.04, 1.07 and 1.10 times the bare kernel. Its median of 0.985 is no proof, with that spread.

What is left is the scan's slow start, and the thread catching up. Write rights may run only 8 MB ahead, which it crosses in
0.6 ms, and a request, a fault and a worker's turn take longer. A wider window would put more at risk in a crash, so it was not tried.
A fault in every extent, or every third, moved the count of faults but gave no clear gain in time on a busy machine.

A worker holds the address space while it runs, and would fault on a page that had been protected again. So the pager cancels or
awaits those jobs before it protects a page or asks whether a process lives. If the program maps a file over the range just then, the
worker could dirty its pages, though not change them.

## Holding a page
A fetched page stays for 200 µs (`CacheOptions::hold`; the value was not tuned). That alone does not let an instruction
that needs two contended pages finish. A thread that misses a page it missed lately keeps its recent lower pages while
it waits, and all of them until it has run. The order prevents deadlock, and 100 ms bounds the wait behind a dead
node. Without this, the test with six nodes on three pages and no window fails.
