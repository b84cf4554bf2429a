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

## After those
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

## A second round
8 nodes and 1 GB, in GB/s a node. These pairs are from a busy machine, one run each unless two figures are given.

| Attempt | Row | Before | After |
|---|---|---|---|
| 4. A strided scan measures its rows and passes their shape to the next pass, and strides spread over all nodes (8f9e9af) | strided | 0.35 | 0.70 |
| 5. Copies and discards on worker threads (21f65c2) | first fill; rewrite | 0.90; 0.61 | 1.21; 0.69 |
| 6. `Forewarn` recalls read copies up to 32 MB ahead of a rewrite (1c57311) | rewrite | 0.79-0.87 | 0.90-0.94 |
| 7. `MADV_RANDOM` on attachments (c32b83d) | rewrite | 0.88, 0.88 | 1.11, 1.19 |

At 607bd03 on the quiet machine, `bench/run pages --megabytes 4096`, three runs in order:

| | first fill | first read | strided | rewrite |
|---|---|---|---|---|
| the guest's first use of that memory | 0.49 | 0.20 | 0.68 | 1.42 |
| second | 1.28 | 1.04 | 0.84 | 1.55 |
| third | 1.34 | 1.06 | 0.88 | 1.57 |

Strided reads still miss. They cost what the first read does, and a request and a fill for each 256 KB besides: 18.7 s of
the agents' time against 15.7 s, for 1 GB on the busy machine.

**Strided.** The guesses were the cause after all. Each pass learned its width anew, a quarter more at each wait, and
every wait queued behind seven readers' megabytes: 5,813 waits became 989. The width always overshot, which made the next
pass's rows ragged. Separately, shards are dealt to nodes in turn, so rows 4 MB apart all came from three nodes of
eight, and rows 16 MB apart from one. Each block of 16 extents is now rotated by a hash. Over 120 random shapes of rows,
waits fell from 20 to 18 and pages fetched from 1.30 to 1.19 times those read. Measuring a row exactly broke fractional
strides twice, since the overshoot had been hiding a drift in the stride; the end of a row now corrects it.

**In the background.** The cache gives up the pages at once, and the shard's commands queue behind the `Return` until a
worker has made it true. Until then programs may still read the old copy, which is still current. The random test
defers a third of all departures by up to 2 ms, yet missed a planted bug that sent the `Return` early; a direct test
catches it. The futex watch must hear of a discard when it ends, not when it starts,
or it could miss a thread that began to wait in between.

**Rewrite.** Write rights may run only 8 MB ahead, and each waited for seven discards. Recalling copies risks nothing,
so it can run further. The profile then showed a quarter of all the agents' time in `folio_mark_accessed`: the kernel
moved each page to its active list just before freeing it. It skips that for a mapping advised as random.

**First read.** Seven readers keep about 20 of the 32 cores busy, at 3 s a GB: `pwritev` into the memfd 0.74, ciphers
0.63 for both ends, TCP 0.55, copies in user space 0.24, mapping 0.15. None is ours to remove cheaply.

| Option | Finding |
|---|---|
| another cipher | OpenSSL 3.0 runs AES-GCM at 4.0 GB/s here and ChaCha20 at 4.2; it does not use VAES |
| the kernel's TLS, which does | not built into this kernel |
| jemalloc | 0.75 GB/s with it and without |
| a tmpfs with huge pages in place of the memfd | not tried: rights, seals and the check for pinned pages all assume small pages |

**`fork` with 4 GB mapped.** Both ways round the copy of the page tables, tried from inside a program, in ms:

| | `fork` | with `wait` | parent then reads all | child reads all |
|---|---|---|---|---|
| today | 147-250 | 434-444 | 35 | 361 |
| unmap first | 451-791 | 474-811 | 1,100 | 1,127 |
| `MADV_DONTFORK`, and the child attaches afresh | 1-4 | 3-4 | 29 | 941 |
| bare kernel | 0.2 | 0.5 | 22 | 1,392 |

The copy is a payment in advance: a child that goes on to read the segment finishes sooner than on the bare kernel. The
third way wins for a child that exits or execs, but it was not adopted. It would have to rebuild `mprotect` pieces and the
program's own `MADV_DONTFORK`, keep `shm_atime` and `shm_nattch` exact, and cope with another thread's fork. `posix_spawn`,
`system` and `popen` copy nothing.

## A third round
Seven readers of 1 GB, on a guest that read at 1.2 to 1.4 GB/s. In a first read each node's one filling thread was about three quarters busy, and
its loop half. In a strided read the loop was three quarters busy, a quarter of that in userfaultfd calls, and it did some fills itself.
Of all the agents' time in a first read, 28% was `pwritev`, 22% ciphers, 17% TCP and 8% copies.

On a quiet machine, in GB/s a node:

| Attempt | Size, runs | First read | Strided |
|---|---|---|---|
| before 8 (9d2a0ff) | 2 GB, 2 | 0.97, 1.03 | 0.83, 0.84 |
| 8. A fault waits for its fill, and the loop does not (cfcbcfd) | 2 GB, 2 | 1.02, 1.00 | 0.85, 0.80 |
| before 9 and 10 (f8029c0) | 1 GB, 6 | 0.96 (0.45-0.99) | 0.74 (0.67-0.77) |
| 9. A fault maps 4 MB of a reader's rows, not 1 MB (kept) | 1 GB, 6 | 0.93 (0.90-1.00) | 0.82 (0.78-0.87) |
| 10. 32 MB in flight, not 16 (a one-line patch) | 1 GB, 6 | 0.97 (0.95-0.99) | 0.77 (0.72-0.80) |

The first two rows leave out a first round in which the guest had not yet touched its memory. Attempt 9 won all six pairs on strided
reads, and does not touch the first read's path. I expected most from attempt 8, since every node also serves the others, and it
gave nothing here. It stays because it takes a wait out of the loop. Attempt 10 was dropped: on a slow link it would double the queue
in front of every miss.

Both rows still miss or only touch the target. The ciphers are the largest cost that could go, with an AES-GCM that uses VAES. That
means a newer OpenSSL than Debian 12's, or a provider of our own, which was not tried.
