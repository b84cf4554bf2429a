# Programs that keep their address space locked

## Problem
A `fork` holds its address space's lock while it copies page tables: 237 ms for 8 GB, and with 380 GB longer than a lease.
So do a large `mprotect`, and any writer that queues behind a reader who waits for a file system. Every userfaultfd request but
wake and read takes that lock, as do `/proc/PID/mem`, `maps` and `pagemap`. The sleep has no limit and ignores signals. A caller that
drops the last reference to an address space also tears it down. All of these ran on the agent's loop.

An [earlier entry](following-address-spaces.md) found that the agent does not wait for a fork. That fork had only a segment to copy, and the kernel
refuses requests at once after it reaches the first guarded mapping. A heap below that mapping is copied first.

## Options
| | Cost in the usual case | Why not alone |
|---|---|---|
| A thread for each address space | two wake-ups, 17 µs or more each | triples a fault |
| A helper thread on the loop's own core | 6.0 to 6.3 µs a request; 6.6 with real-time priority | two or three requests a fault |
| Look at the lock with BPF, then call | 1.4 to 1.6 µs a request | the program can lock in between |
| Let another thread take over the loop's stack when a call sleeps | none | not built: ptrace, timers and the IPC namespace belong to the loop's thread |
| The shim announces a fork | none | not built: covers only `fork` |

The second and third are combined, in `Userfault::way_for`. The loop makes the call itself if the lock is free and losing the race would cost
little: the page tables are under 3 MB (1.5 GB of memory), or the only thread sleeps in a fault and the request is short. Otherwise the helper makes it, and the
loop waits 3 ms. After that the call is *late*, the helper is replaced, and the address space refuses everything with EAGAIN, which every caller had
to handle already. Pages are taken from it by [splicing](protecting-during-fork.md), which needs no lock.

A late request cannot be cancelled. A late protection is harmless. A late mapping is not, so its pages count as busy until it returns. To make
that rare, a lock that is seen to be taken is first awaited by a request that changes nothing.

## Measured
Three local nodes on 32 cores at a load of 35 to 80, old and new in turn. A process with 8 GB forks six times while a thread of it writes a page.

| Longest wait, ms | Before | After |
|---|---|---|
| a neighbour's `semop` | 821, 374, 840 | 4.7, 3.0, 13.6 |
| another node's write to that page | 446, 353, 240 | 7.0, 5.1, 14.3 |

| `bench/run pages`, GB/s | Before | After |
|---|---|---|
| 1 GB, first fill | 0.32, 0.40, 0.36 | 0.33, 0.33, 0.39 |
| 1 GB, sequential read | 0.44, 0.63, 0.55 | 0.42, 0.29, 0.59 |
| 2 GB, first fill | 0.35, 0.48, 0.64 | 0.58, 0.64, 0.70 |
| 2 GB, sequential read | 0.51, 1.01, 1.15 | 1.04, 1.05, 1.25 |

The load moved these more than the change did. By its parts, a fault costs 2.5 to 4 µs more: one look for each request, and 1.1 µs for an alarm.
One look could serve a whole fault.

## What failed
- Counting 60,000 mappings takes a few requests each. Handing over each one cost a node its lease. A survey is now one call, with 5 µs of patience a mapping.
- The test first kept the lock by reading `/proc/self/mem` over a file that never answers, and on Linux 7.3 the fork went through. A PI futex's fault keeps the lock.

## Older kernels
`PROCMAP_QUERY` (6.11) is replaced by `bpf_find_vma` in a task iterator: 1.4 µs, and it never waits. Parsing `maps` would wait for the lock. An iterator that returns 1 stays at its
task, so one descriptor serves every question. `RWF_NOWAIT` on a userfaultfd is replaced by a 10 ms alarm around the read. A large folio's mappings are summed
page by page, since `_large_mapcount` is newer than 6.8; a kernel built with `CONFIG_NO_PAGE_MAPCOUNT` keeps no such counts, and its huge pages would look busy. Only 7.3 was booted.

## What remains
- A small process can win the race, and then the loop waits for its fork or exit: up to about 100 ms.
- `/proc/PID/stat`, opening `pagemap` and `PTRACE_SEIZE` wait for an `exec`, and `programs/` and `ThreadStops` still use them on the loop. On 7.3 the longest read of `stat` across
  the exec of a 4 GB process was 13 ms, on a busy machine. Older kernels free the old memory under that lock.
- The memfd's own lock is [still watched](guarding-the-agent.md), not avoided.
