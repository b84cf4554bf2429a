# A guess never costs another node's data

The setting `risky_write_ahead` has been [deleted](removing-unsafe-settings.md).

## The problem
A crash loses every page that the node may write. A sweep took write rights ahead of itself, into whatever came next. In a
stencil that is the neighbour's slab: 68 pages were lost in 3 of 12 crashes. `tests/memory/test_lost_pages.py` loses 72 on 0.3.0.

## The rule
The directory records each page's last writer. A request says which pages a thread has really faulted on to write. Any other
page that another node wrote last is granted for reading only, after its other copies have been recalled. That is decided
where write rights are given out, at the moment of the grant, so it holds for any predictor.

- A page counts as written once it was mapped for writing and returned, even if it is all zeros. A cleared slab is data too.
- A load that is bound to be followed by a store, with no branch between, counts as a write fault.
- So do the pages of a turn, which the thread has written by remote execution since its last release.

## What it costs
One round trip for each page, the first time that a node writes over another's data. Four local nodes on a machine with more
runnable threads than cores, three alternating runs:

| | Default | `pages.risky_write_ahead` |
|---|---|---|
| 4,096 untouched pages | 29 to 37 ms | 24 to 36 ms |
| 4,096 pages that the node wrote last | 16 to 23 ms | 18 to 29 ms |
| 4,096 pages that another node wrote last | 1,287 to 1,434 ms | 58 to 75 ms |
| the imaging job, 8 workers and 32 shots | 3.1 to 3.6 s | 1.7 to 2.9 s |

On simulated time, a tile of 24 pages under a lock takes 18 waits where it took 2. That is a real trade, so the old behaviour stays
as a setting.

## Options that were reasoned through and not built
- **Grant the guess, and report the first write without waiting.** If the report dies with the node, the shard serves the old
  copy of a page that was written. The program may have told a file or a socket by then, so that is a stale read.
- **Trust a node that has written the page before.** The node that fills a segment would then be trusted with all of it.
- **Protect untouched pages too.** A neighbour that has yet to write its slab can still find its first pages lost. The shard cannot
  tell an unused guess from a written page, so every first write would cost a round trip. They hold no data, and `clear-pages` restores them.

Proof for many pages at once won most of the speed back: see [proving a loop's writes](proving-a-loops-writes.md).

## A wrong guess
The first test on a real cluster passed on 0.3.0. The neighbour still held its pages for writing, and guesses already skipped those.

## The exceptions that working sets made
One round trip a page is too dear for data that nodes write in turn, so [a forecast](working-sets.md) may take another node's data in three cases: pages last written under the lock that the thread holds or is about to get,
the rest of a handed-on buffer once the thread has faulted on it, and a page that two slabs share. In each the thread has written those pages before, or their history shows them moving together. A crash in
the gap loses data that the thread was about to overwrite but had not yet touched. Taking a buffer at a wake, before the thread had touched it, was tried and withdrawn.
