# Reading and writing ahead

## Problem
A miss costs at least three hops, so 4 GB page by page takes minutes. But a page fetched in vain wastes bandwidth,
and a page asked for writing in vain is lost if the node dies.

## Choice
The pager reports every fault, even on a page that has arrived, and the cache says what to map: at most one extent.
So the cache sees a scan once a megabyte, and knows exactly which writable pages no process could have changed.
Those go back without data. Each thread has up to eight scans, each a run or rows at a stride that may be negative
or fractional. At most 16 MB is asked for at a time, from as many shards as it spans.

## What went wrong, in order
Counts are from src/core/pages/testing/traffic_test.cpp, on simulated time.

| First design | What it did | Now |
|---|---|---|
| read ahead twice the run so far | fetched 14,468 pages for five slabs of 1,500 | half the run once past 2 MB, and stop where the thread's last slab did: under 9,000. A 64 MB scan waits 22 times instead of under 20, so that test's bounds were raised |
| recall only the page asked for | 164 waits to get back a neighbour's unused guesses | the first recall returns an extent's unused guesses: under 30 |
| never guess a page that has a writer | with saving before release off, the imaging job took about twice as long, probably because it recalled each tile page by page | a scan that needs one of a writer's pages may guess that writer's others in the extent. The job was not timed again with that setting |
| a release saves the write rights held | guesses in flight were granted afterwards: a crash just after the release lost 132 pages | a release withdraws them and waits for the answer |
| a scan that once wrote keeps asking to write | the simulator lost finished pages on a node that had only read since its release | a release, or a pause of 80 ms, ends the spell |
| two pages in a row, or three at a stride, start writing ahead | on a real cluster, random writes that fell at one stride lost other nodes' pages in 2 of 25 fault runs | 8 in a row or 32 at a stride, and no further ahead than the spell has come |

The last rule hurt the imaging job, which adds to 24-page tiles under a lock: 10.6 waits a tile. A thread whose last
spell was 8 to 64 pages now needs only two pages in a row, which gives 5.3. On a machine with a load average of 37 to
55, a lock-bound job (8 nodes, 32 workers, 16 receivers) still took 8.6 and 8.9 s, against 7.6 and 7.9 s with the
unsafe first rule. Safety wins that trade. A threshold of 64 pages was proposed, and would have made every tile 24 waits.
[tiles-under-a-lock.md](tiles-under-a-lock.md) replaced this habit with an exact one.

The raised bounds were checked later, by putting the fast ramp back. A first scan of 64 MB waits 23 times against 13,
and five slabs of 1,500 pages fetch 8,548 against 9,500. So the trade is real, and hides nothing: ten round trips once
a thread, for 3.7 MB. The first fill waits 43 times against 42, so today its bound owes nothing to the ramp.

No design has neither risk nor a round trip a page: a page that can be written without asking may have been written.

## Not done
- 150 nodes reading one model were not measured. They should fan out over the shards as each source's queue staggers
  them, since each looks up to 32 extents ahead.
