# Time to an image on one machine

## Where it stands
On a quiet machine with 32 cores: 8 nodes, 32 workers, a 1 GB model and 512 shots. Medians of three alternated runs.
Every checksum was the bare kernel's.

| 320 receivers, seconds | load | migrate | update | migrate | total |
|---|---|---|---|---|---|
| bare kernel | 0.90 | 8.47 | 0.03 | 8.82 | 18.05 |
| 3f67cd8 | 1.00 | 9.97 | 2.11 | 9.88 | 22.92 |
| 21f65c2 | 0.85 | 9.47 | 1.12 | 9.24 | 20.73 |

The target is 1.15x on about 30 s of work. At 607bd03, `bench/run imaging --seconds 3.5` gave 1.12x, 1.11x and 1.19x:
41.0, 38.3 and 38.0 s against 36.6, 34.3 and 32.0. So the median meets it, and one run of three does not. The host was
short of processors: the guest waited 23 to 91 s for them in each round, against 1 to 5 s in the runs above.

## Finding the gap
A copy of the job with a timer around each step, and the agents' counters and processor time at each phase's end. The
machine was busy, so the counts are better than the times. 8 nodes, 1 GB, 512 shots:

| | waits for a shard, before | after | agents' processor time, before | after |
|---|---|---|---|---|
| load | 36 | 48 | 7.5 s | 5.8 s |
| update | 24,058 | 2,639 | 21.4 s | 7.1 s |
| second migration: 2,560 bands and 512 slabs | 12,827 | 5,189 | 14.9 s | 9.2 s |

The workers' own faults and page tables were no part of it: they spent under 0.2 s of processor time each in all their
reads, bands and updates together. The agents' profile is flat. A quarter is waking threads, and no other item reaches a sixth.

## What was done
| Change | Why | Effect |
|---|---|---|
| The cache is told which thread released (6a07271) | each worker's `msgsnd` restarted its three neighbours' sweeps at 8 single pages | with the next row, 24,058 waits in the update became 3,907 |
| Habits cover 512 pages and repeat within a spell | a slab has 3 or 4 rows of 96 pages: too long for a habit, too few for a stride | see [tiles-under-a-lock.md](../decisions/tiles-under-a-lock.md) |
| `a[i] += x` faults once, as a write (625ed89) | a band waited for a read, then for the right to write | a band waits once, where it waited three times |
| Long rows stay with the habit (4f21e2b) | after 16 rows a strided scan took over, and saved margins that nobody wrote | 4 GB on 4 nodes: 873,807 pages saved became 699,508, and the update 5.3 s became 2.6 s, on a machine that was also less busy |
| Copies and discards leave the loop (21f65c2) | the master's agent was busy for the whole load | the load takes no longer than on the bare kernel |
| Threads are used only when the loop is behind (b57980b) | a hand-over is two wake-ups, and the threads lacked the loop's short time slice | 10.2, 9.3 and 8.9 s for neither, the slice, and both. With no threads at all, 10.7. One run each: within the noise, but for the load without threads, 2.6 s against 1.0 |
| A slab's end is measured (3bd8263) | pages read ahead were mapped with the slab, so the next was expected to be that long too | slabs of 432 or 576 pages fetch 1.20 times what is read, not 1.36; of 144 or 288, 1.38 and not 1.71 |

`tools/demo --nodes 4 --model-mb 4096 --shots 128 --receivers 64` took 11.0 s against the bare kernel's 4.8 s at
607bd03, in one run on the quiet machine. An earlier run had taken 29.7 against 4.6, but the two are not comparable: its
load took 13.2 s, probably because the guest had never touched that memory. This time it had.

## Not done
| Option | Why not |
|---|---|
| Fetch a band with its lock | A band is now four round trips: lock, fetch, save and unlock. Overlapping the first two needs a learned map from semaphores to pages, and while the lock is held it would take the pages from the holder. It would shorten no queue for a lock. |
| The master drops its copy as it saves it | The same discards move from the update to the load, and a program that fills and then reads would fetch everything again. |
| A release waits only for its own process's pages | The master's `msgsnd` takes 3 to 6 ms whenever a worker on its node has a row unsaved. But a process can learn of another's writes through a pipe, and then report them. With `save_before_release = false` the update took 0.89 s against 1.06, so little is to be had. |
| jemalloc | No gain in bandwidth or processor time in the one run that finished. The others failed as the warden started, probably because it discards its image of the agent's heap. Not committed. |

## Wrong guesses
- Discarding the master's copy looked like the update's limit: it was a third of that agent's loop. Moving it to a
  thread took 1.24 s to 1.11 s, and halving its cost changed nothing. The limit is the master's 1,024 calls, one after
  another, at about 1 ms each while the agents are busy.
- The same holds on separate machines, where only a quarter of a phase was done at half time. The master sends an
  order to every worker before it reads a report, so that is just what a constant time a call gives.

## A second round, which gained nothing
The workers' `schedstat` splits their time. A quiet machine, 300 receivers, one run a row, in seconds a worker:

| | total | load | running | queued for a core | the rest: asleep | of which the update |
|---|---|---|---|---|---|---|
| bare kernel | 19.54 | 0.89 | 17.86 | 0.08 | 0.71 | 0.02 |
| bare kernel | 16.43 | 0.84 | 15.05 | 0.06 | 0.48 | 0.03 |
| 9d2a0ff | 20.70 | 0.84 | 16.47 | 0.58 | 2.81 | 1.16 |
| cfcbcfd, whose loop does not wait for fills | 21.07 | 0.88 | 16.57 | 0.66 | 2.96 | 1.14 |
| the same | 20.21 | 0.82 | 16.23 | 0.53 | 2.63 | 1.18 |
| the same, with polling turned off | 20.89 | 0.86 | 16.37 | 0.53 | 3.13 | 1.52 |

The same computing took the bare kernel 15.1 s once and 17.9 s once, which is more than the whole distance to the target. So
the ratio of two totals says little on such a guest. What is steady is the loss outside running: about 2.7 s, of which 1.1 s is the update,
1.1 s other waits, and 0.5 s cores lent to agents. On a job of 33.7 s that alone would be 1.08x. Whether agents also slow the
computing, through shared caches or sibling threads of the host, is below this noise.

The agents used 43 to 46 s of processor time. A pass's profile is flat. With the load spread
over one pass, a shot costs 29 faults, 10 waits for a shard, 14 calls, 144 frames and 193 context switches.

| Attempt | Guess | Result |
|---|---|---|
| The loop no longer waits for a worker's fill (cfcbcfd) | the master's calls queue behind those waits | the update took 1.14 and 1.18 s, against 1.16 |
| No polling (a one-line patch) | polling agents keep woken workers off free cores | no less queueing, and a slower update |
| Bulk always goes to worker threads (a one-line patch) | the loop's own copying delays calls | the update took 1.17 to 1.27 s against 1.14 to 1.20, and a job with 4 receivers 6.6 to 6.8 s against 6.3 to 6.5, in three pairs |

On separate machines each of the master's calls takes three hops. Only a chain with one end on the master's node would make that two,
and [scale.md](scale.md) shows that even this would miss 90%. It was not built, and nothing was measured there this time.
