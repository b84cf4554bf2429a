# The page protocol: sets of pages over ordered sessions

## Problem
A 4 GB segment is a million pages, and 150 to 1,000 nodes may read all of it. A record per page and reader
would take gigabytes, and a message per page would take minutes. Notices can also cross commands.

## Choice
An extent is 256 pages, so a set of its pages is 32 bytes and its data fits one message. Every command, notice
and record is written in such sets. A reader costs 48 bytes an extent, before B-tree overhead: about 200 MB a copy
for 1,000 readers of 4 GB, spread over the cluster. This is arithmetic, not a measurement.

Extents go round the shards in laps that start at hashed places. Hashing each extent was rejected on paper: 4,096
extents over 2,048 shards would leave about 13% of the shards empty and give some seven or more.

The starting design numbered every grant so that a node could discard stale ones. Sessions are exactly-once and
ordered, so none can be stale, and three rules (src/core/pages/protocol.h) cover crossings. A recall has no
acknowledgement of its own: any return of the page answers it.

Grant numbers survive for one case. A node saves a page and hears nothing more; another node rewrites the page; the
shard grants it to the first node again; that node is expelled and hands back its old copy. One counter per shard,
and the last value that the node saw, tell these apart. A page granted but never received goes back to its saved
contents, since nobody can have written it.

Saved pages are slices of the messages that brought them. An extent is copied into one block once as many pages
have been replaced as are left, so dead slices never outweigh live ones for long.

## How it was checked
src/core/pages/testing/random_test.cpp runs 2 to 5 caches under random delays, expulsions, detaches and tiny capacities, compares
every access with one true memory, and runs each shard beside a copy restored from its snapshot. 1,500 seeds passed.
Then four bugs were planted:

| Planted bug | Caught by |
|---|---|
| grant a page that the node was asked to drop | an invariant, during the unit tests |
| evict a copy while its upgrade is in flight | the same |
| never keep one page while waiting for another | the three-page instruction test |
| ignore grant numbers in a hand-back | **nothing**, in 100 seeds; it now has a test of its own |

## What was wrong at first
Written pages wait until known process deaths are committed. The first version released everything that was
waiting when the first death was committed, including pages written after a second one. Asking again each time
could starve while processes keep ending, so pages now leave in two waves. Reading the pager's code showed this;
no test had.
