# Saving quiet pages without slowing steady writers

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
about 0.2 s for 256 MB, or a tenth of that benchmark. Mapping those pages ahead of the second sweep might remove it, and
was not tried. Whether later sweeps are within 2% is below the noise of these runs.

Random writes over a set much larger than a thread can fault in within 160 ms should never settle, since no extent
is mostly rewritten. That was not measured.

## Holding a page
A fetched page stays for 200 µs (`CacheOptions::hold`; the value was not tuned). That alone does not let an instruction
that needs two contended pages finish. A thread that misses a page it missed lately keeps its recent lower pages while
it waits, and all of them until it has run. The order prevents deadlock, and 100 ms bounds the wait behind a dead
node. Without this, the test with six nodes on three pages and no window fails.
