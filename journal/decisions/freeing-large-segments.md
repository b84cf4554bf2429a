# Freeing a large segment without stopping the loop

## Problem
Each 4 GB run on 150 machines ended with a false suspicion, and an agent was known to stall for about 55 ms for each gigabyte
that it freed. To see every such step, a preloaded wrapper of `epoll_pwait2` logged the processor time of each turn of the loop.

| Longest turn on any of 4 nodes, ms; a busy machine, one run each | 2 GB, before | 2 GB, after (55888bc) |
|---|---|---|
| the last detach | 10 | under 3 |
| IPC_RMID | 65 | under 3 |
| expulsion of a node that was sweeping the segment | 1,013 | 13 |
| an agent's resident MB 2 s after IPC_RMID | 599 to 1,033 | 27 to 29 |

With 4 GB, the longest turns after the change were 5 ms for the detach and under 3 for IPC_RMID.

There were three causes, and only the first was known.

- Saved pages were in the C library's heap, which shrinks inside `free()`. It also kept most of the memory.
- `Free` went to all 2,048 shards at once, so a node applied its whole share in a turn or two.
- At an expulsion the cache copied every written page and punched every held one, in one call. That was the worst by far, and came just as
  the node needed to be admitted again.

## Options for the heap
| | |
|---|---|
| never trim | an agent would keep its peak for good, and glibc unmaps the heaps of other threads whatever the setting |
| free, or `malloc_trim`, on a thread | it holds the arena's lock, which the loop needs |
| jemalloc with its background thread | it purges joined extents in one call, so there is no bound; an earlier try also broke the warden |
| **blocks of our own** (`base/blocks.h`) | letting go is a push on a list. A thread discards what has been idle for half a second, a block at a time |

Only the last was built. Blocks hold large frames and every saved page. Their regions are wiped on fork, so cloning the next warden no
longer copies their page tables. Huge pages for them were tried with a temporary switch: a first fill ran at 0.62 and 0.67 GB/s against 1.38 and 2.00,
probably because the guest had given its free huge pages back to its host.

## The rest
- `Free` goes to 32 shards at a time. The window slides, so a shard that is down holds up only its own place.
- At an expulsion nothing is punched. One thread copies the written pages and then closes the memfd, which frees them all. Each
  `HandBack` waits in its shard's queue until its copy is done, as a `Return` already could, so a new request cannot pass it and be told that the page is lost.

## What still grows
A detach or an expulsion still visits the node's record of each megabyte in one turn. An expulsion costs about 6 ms for each gigabyte that was being written,
and `pages.cache_mb` does not cap those. Whether the false suspicion on 150 machines is gone was not measured.
