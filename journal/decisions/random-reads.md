# Reading a model at random

## Problem
200,000 random first reads of a 1 GB model took 32 s in 0.3.0, against 2 s for a pass in order. Scans and working sets
predict *which* page comes next, and here nothing can. But a miss costs as much as streaming about 50 pages, so it is enough
to know that many will come.

## Options
| | Why not |
|---|---|
| Each miss fetches its extent | 256 times the traffic for a few scattered reads, and each miss waits for its megabyte in turn |
| Fetch all once the misses have cost as much (ski rental) | Twice the pass in order, by construction |
| Stream for as long as a miss is waiting | The stream slows the misses, so 300 reads of a huge segment would fetch gigabytes |
| Count misses for each segment | A model often shares its segment with results, or with parts that this node never reads |

These were only reasoned. `RandomReads` counts misses in each 64 MB. Once there are 12, and one for each extent between the
outermost, that span is due. A quarter as many are enough if another part of the segment has been due, or if the quickest
miss takes 1 ms. So a miss brings about five extents at most.

- A write fault or a recall wipes an extent's count and leaves it out, so a read that is followed by a write counts for nothing.
- Bulk is asked for as a guess, which a shard skips if the page is out for writing, hot or awaited.
- It stops at three quarters of the cache, and of the bytes in flight.
- A fault in such a part maps 4 MB, so a further process takes about 256 faults a GB.

## Measured
`bench/programs/run reads`, in seconds:

| | In order | At random | Ratio |
|---|---|---|---|
| first version: 1 MB a fault, one threshold; four busy cores | 1.06, 0.99 | 2.10, 1.73 | 2.0, 1.7 |
| 4 MB a fault, and a lower threshold after the first part; 32 quiet cores | 0.59, 0.59, 0.54 | 0.93, 1.13, 0.97 | 1.6, 1.9, 1.8 |
| 12 MB in flight, not 8, and shorter turns at the memfd's lock; four busy cores, median and worst of three | 1.34, 1.54 | 1.99, 2.04 | 1.48 |

The last had 1,118 misses and 1,694 faults. An eighth of the span was then added at each end, since the outermost extents had often had no
miss; that was not timed. With 100 MB, switching the policy off took 2.25 s against 0.24. What remains is the 800 or so misses before
the first part is due, and the mapping, which a pass in order overlaps with the stream.

The miss benchmark read one page in 64, which now brings everything. It attaches afresh every ten misses.
