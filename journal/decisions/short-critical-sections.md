# Short critical sections, and copies of pinned pages

## The problem
Lock, write a page and unlock took 4 round trips only for a steady user, whose node heads both shards. When many nodes take turns, no head can be at them all.
A turn then took 12 hops: three each for the lock, the write right, the save and the unlock. It took 14 or 15 whenever the last writer had kept its copy, which it did for about half of `farm`'s turns and three quarters of those in `bench/run requests`.

## Options
| Option | Hops | Verdict |
|---|---|---|
| Ask for the write right with the lock | 9 | Only in lazy segments. The lock may be taken, so the right is a guess, and a crash could lose a released page. |
| Send the unlock with the save | 9 | Only in lazy segments. The two shards commit apart, so the unlock could outlive the page. |
| Send the save to the whole chain at once | 11 | Not built. It needs five packets in place of three, and the page crosses once more. |
| **Drop the page at the unlock** | 12, always | Built. |
| **Run the section at the page's shard** | 9 | Built, for sections that use one page and have no loop. |

## Dropping at the unlock
A node dropped a page at the unlock only if another node had written it last. So it kept every page that it was the first to write, and on 4 nodes a quarter of the rest.
In a strict segment that copy spares no round trip, since the next write needs a grant anyway. Now, once any page of a segment has been handed over under a lock, a section of up to 16 pages drops them all, unless this node has written them three times in a row.

In `farm` with 8 ranks, recalled pages fell from 3,013 to 388, and the agents' messages from 52,953 to 47,471.

## Running at the shard
Remote execution already did a short section in one trip, but only on a pinned page, and the pages of `requests` are too many to be hot. `ShortSections` now tries it after a node has three times taken over a lone page under a lock in that segment. Sections that only read, or use several pages, count against it.

- A section gets two visits at most. If it then needs the page, the node goes back to fetching, for four times as long after each failure.
- Code with a loop is refused before the thread is stopped. Otherwise `hot-sums` would have paid a wasted trip in about three of a node's first hundred turns, which is its p99.
- A shard declines a visit unless it has answered that node within half a second, since that bounds how late a dead thread's store can land. So grants now carry the shard's time, and only a busy node ever visits.
- A visit never creates an extent's record. A late one could otherwise leave a page behind after its segment was freed.
- A visit that finds another node's data counts as a conflict, so a page that is hot under a lock gets pinned, and `keyspan top` shows it.

The price is that more threads are briefly traced, with [what that shows](../../docs/reference.md#shared-memory). `pages.pin = false` turns it off too.

`sysv-bench requests` ran on 6 nodes with 36 processes, 100 sets and a hundredth of the full load, with 1.5 ms added to each hop. These are medians in ms from two runs each, on four cores of a busy machine.

| | Before | With both changes |
|---|---|---|
| a turn without a write | 11.5; 11.5 | 11.5; 11.4 |
| a turn with one | 26.1; 25.4 | 19.3; 18.9 |
| pages saved | 253; 248 | 73; 72 |

### What it cost `hot-sums`
On 32 idle cores, readers' p99 in `bench/run hot-sums` rose from 1.4, 1.2 and 1.6 ms to 4.3, 4.0 and 4.7, between two builds that differ by other changes too. The median and `hot-tickets` did not move. A trace on 8 nodes showed two causes.

- About 5% of reads made a visit, which cannot finish their loop. We blamed these trials, since a reader's first load comes before its loop, and made sections that only read count against them.
  That hardly helped: a run then made 141 visits beside 6,769 misses, where it had made 132 beside 5,319. So the visits may come from brief pins instead. We did not find out.
- Each process's first ten or so read misses spent 2 to 4 ms looking for a proof. That is not mended here.

[A later entry](walks-and-readers.md#the-readers-of-hot-sums) traces both, and wins the p99 back.

## Copies of pinned pages
Two programs load a hot page far more often than they store to it. `evolution` has a table of results that each rank reads 30 times for each store, and PSRDADA's ring header took 12 visits for each buffer, 10 of them loads.
A fetch for reading cost the pin as much as a move, so `evolution`'s page lost its pin, and its writers queued for it.

The shard now tells each visit whether it would have missed. A node whose loads mostly would not fetches copies for its next 64, and visits only to store. Such a fetch costs the pin nothing unless the node's own store made it necessary, or only two nodes use the page.
Writers then share one recall of the readers.

The first version gained little, because a proof showed that the reader was bound to store later, and so asked for the page to write. That unpinned it again. A node now guesses at no page that it knows to be pinned.

| Single runs on a busy machine | Before | After |
|---|---|---|
| `evolution`, 12 ranks, 0.5 ms a hop: seconds of waiting for that page | 15.6, with the first version | 12.3 |
| `evolution`, 8 nodes, 1 ms a hop: seconds, with better proofs too | 3.0 | 2.2 |
| PSRDADA: waits at the header for each buffer, without saves | 12 | 3.7 |

The shard also pushes the page back to those nodes after each store, if they used their last copy. With 12 ranks that cut the waiting for that page from 12.3 to 8.7 s. On 6 nodes it spared a sixth of all misses, and the time fell only from 2.17 s to about 2.05.

`evolution` stays slow. Every store ends every node's copy, so a rank still waits two or three times for each trial.

## Tests
`PageWaits` and `Counting` in unit.pages count recalls, commands and faults. `memory.short_sections` runs real threads under signals. The simulator's page workload counts under a lock through its faults.
