# Page bandwidth on one machine

## Problem
The target is 1 GB/s a node for a first fill, a first read, strided slabs and a rewrite. The first cluster gave 0.4
to 0.7. Every agent was busy for most of the run, and the cache's own code was a few percent of it. On the filling node:
22% ciphers, 24% TCP, 14% allocating and freeing the memfd's pages, 12% copying out of it, 7% memmove.

## Attempt 1: worker threads for bulk connections (kept)
A connection on the Pages or Repair lane with 64 KB or more waiting is lent whole to a worker for about a millisecond.
Small frames stay on the loop, since two thread wake-ups would cost a random miss more than its ciphering. A machine
with one core gets no workers. `sysv-bench pages`, 4 nodes, 1 GB, two alternated pairs at a load average of 34 to 38
on 32 cores, in GB/s:

| | first fill | first read | rewrite | strided |
|---|---|---|---|---|
| one thread | 0.44, 0.59 | 0.66, 0.58 | 0.60, 0.74 | 0.48, 0.52 |
| workers | 0.76, 0.89 | 0.83, 1.01 | 0.89, 1.09 | 0.68, 0.75 |

The agents used 13% to 20% more processor time.

## Attempt 2: a heap with huge pages that is never trimmed (dropped)
glibc's tunables cut an agent's page faults from 160,000-315,000 to 60,000-100,000, but not its processor time. At a
load average of 86, first reads were about a quarter faster and first fills about 30% slower, in two pairs.

## Where it stands
One run each, at a load average of about 15:

| | first fill | first read | rewrite | strided |
|---|---|---|---|---|
| 4 nodes, 4 GB | 0.95 | 0.85 | 1.12 | 0.61 |
| 9 nodes, 1 GB (8 readers) | 1.06 | 0.86 | 0.78 | 0.45 |

Most of these miss the target. The loop's thread now spends over half of its time in the memfd: pwritev, fallocate
and pread, one 4 KB page at a time inside the kernel. On this guest the bare kernel's own first fill runs at about
1 GB/s. The next step is to fill pages on a worker too. Strided slabs make four times as many requests; whether that is
why they are slower was not established.

A random miss took 69 µs at the median, against 13 µs for a TCP round trip in the same run; an earlier run gave 291
against 80. Both miss the target of 2.5 round trips. The second pair includes waking idle cores and the first probably
does not.
