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

## Attempt 3: filling the memfd on a worker (kept)
After attempt 1 the loop spent over half of its time in the memfd. `SegmentFile` now queues any fill of 48 pages or
more for one worker. Whoever needs those pages first does the fill itself or waits for it, so the cache still sees
every call take effect at once. Workers also run at the loop's priority. `bench/run pages`, 4 nodes, 1 GB, on a quiet
machine with 32 cores, three alternated runs each:

| | first fill | first read | rewrite | strided |
|---|---|---|---|---|
| on the loop | 0.73-0.82 | 0.95-1.02 | 0.80-0.93 | 0.56-0.62 |
| on a worker | 0.84-0.92 | 1.36-1.47 | 0.84-0.87 | 0.59-0.69 |

The imaging job with a 1 GB model did not gain beyond its noise: 4.0-4.6 s before, and 4.1 s after.

## Where it stands
Only the first read meets the target. Profiles of the rest, on a busy machine:

- **First fill.** The writer's loop is 77% busy: a quarter each in userfaultfd calls and in faults on the fresh heap
  that pages are copied to, and a fifth in that copy. A third of the receivers' workers' time is such faults too.
- **Rewrite.** No thread is saturated. A reader spends about 0.3 s a GB discarding its copies, and each write right
  waits for that, on a connection that also carries the saves.
- **Strided.** In the test cluster a pass of 256 rows waits about 22 times and fetches nothing twice, so the guesses
  are not the cause. Each 256 KB pays for its own request, fill and fault.

Huge pages in the memfd would cut most of these. They were not tried: this kernel has them off for shared memory, and
one stray write would cost 2 MB.

`fork` and `wait` take 259 ms with 4 GB mapped and 49 ms with a tenth of that, against 1 to 3 ms on the bare kernel
(`bench/run costs`, one run on a busy machine). Linux copies the page tables of a mapping that userfaultfd protects.
Unmapping first would make the parent fault everything in again, which costs more. Having the child attach afresh
was not tried.

A random miss took 69 µs at the median, against 13 µs for a TCP round trip in the same run; an earlier run gave 291
against 80. Both miss the target of 2.5 round trips. The second pair includes waking idle cores and the first probably
does not.
