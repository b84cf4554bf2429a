# Profiling a job

## Problem
A slow job could be examined only by root, and only as rates for the whole cluster. Nothing led from a hot page to a line of code,
and nothing showed the wait for a save, which hides inside a `semop`. `perf` sees a thread asleep in a fault or in `sigtimedwait`,
with no segment or semaphore, on one machine.

## Time: at each wait's end
| Option | Verdict |
|---|---|
| Counters for each process and object, always on | Costs every call and fault a look-up. Not built |
| Sample the agent's tables on a timer | Needs no hook. But the timer runs between turns, so it never sees a fault that is served within one, and few offsets. Not built |
| Tell an observer as each wait ends | Chosen. Times and counts are exact. With no profile it is one untaken branch |

The agent's tables are also read at both ends of a recording, so a call that sleeps throughout counts in full. What stays on is three
stores in the shim, two for each fault, and call times kept by user for `top`, which is one hash look-up.

A recording lasts a second at most, and the command asks again. So the agents keep no session, and a command that dies leaves nothing.
The round trip between two recordings goes unseen.

## Place: a stack, without its data
A return address noted by the shim would be cheapest. But every call in `bench/programs` would then be at one of three lines of `ipc.c`, and
the Fortran stencil's faults are in `memmove`. It takes a stack.

- A thread that polls for its result is running, and `/proc/TID/syscall` says no more. So the shim leaves its pc, sp and bp in the slot.
  A faulting thread sleeps, and that file gives pc and sp. It lacks bp, so at `-O0` a fault has one frame.
- The stack is read before the thread is let go, through `BoundedCaller` ([why](programs-that-keep-their-lock.md)). A thread of its own would come
  too late for a wait of 100 µs.
- Each thread has a grid of sampling times, and a wait is sampled if it spans one. Taking the next wait to end would favour short ones.
  Reading is held to 1/40 of the loop's time, whoever asks.
- Only words that point into code, and saved frame pointers, leave the node. Yama may forbid a user to read their own process, and a
  profile must not be a way round that. The rest unwinds correctly as zeros.
- libdw unwinds and names the frames in the command, as the user, so that root never parses a user's ELF file. A hash of each file's first
  kilobyte, which holds the build id, keeps another machine's file of the same name from giving wrong lines. The cost is that a program
  which is not on the asker's machine gets only addresses.

## False sharing
Only the faulting access is seen, and a reader's first byte often differs from a writer's though they share data. So only writes count:
at least two nodes come back, four times a place, to places that no other node writes, and those are 3/4 of the page's write faults. A
remote execution counts as a write, since `x += 1` faults at its load. Two nodes that rewrite one record, each starting at another field,
are wrongly accused. A reader that a neighbour's writes disturb shows only as shared data, unless the page is pinned.

## What it found
Three local nodes with one rank each, for 2 s, on four busy cores.

| Program | Largest waits | Pages |
|---|---|---|
| three counters in one page | pages 60%, all at the increment | false sharing, with the three offsets |
| `slab`, before sweeps stopped waiting for saves | its writer: saves 62%, pages 13% | |
| `first_reads random` | its reader: pages 69%, at the load | |
| `table` | pages 60% on the nodes that did not write it, 0% on the one that did | |
| `ping_pong` | messages 60%, pages 14%, saves 11% | shared data |
| `farm` | workers: pages 20% in `survey_add`, locks and saves 7% each | |
| `stencil 2d-zero` | pages 48% in `advance`, the barrier 18%, saves 10% | false sharing where ranks' rows meet |
| `pipeline` | pages 37%, semaphores 30% | false sharing in page 0, 19%: each rank's `statistics` and ring counters |
| `ring` | pages 36%, semaphores 29% | shared data in page 0, 19% |

## What it costs while it runs
A clock around the observer, on a machine at a load of 60, showed 26 to 37 ms of an agent's loop in each second, at 1,200 to 8,900 waits
a second. Most of that is the allowance for stacks. Ending a recording took under 1 ms.

The jobs' own rates were too noisy there to settle it. In waits a second, with five one-second runs each way in turn:

| | Without | With |
|---|---|---|
| `ping_pong` | 2,209 to 2,906 | 2,012 to 3,250; median 11% lower |
| `first_reads random` | 3,590 to 5,392 | 2,966 to 4,138; median 26% lower |

Those runs include the command's two listings of all objects. In one five-second pair, neither was slower with the profile.
The cost with no profile was not measured.

## What failed
- Every thread with a slot was counted at first. Shells and the Fortran launcher have one for `stat` and `wait`, and the stencil seemed
  60% busy when its ranks were 20% busy. A thread now counts once it has made a System V call or faulted.
- One common byte cleared a page of false sharing, which is too fragile for a page that also holds a queue. Hence the 3/4.
- The first test of a locked address space used a faulting thread. The agent sees no fault from such a process, so no stack was read.
  It now uses a thread that sleeps in `msgrcv`.

Later work on ranking and causes is in [explaining a job](explaining-a-job.md).

## What remains
- A wait is timed from when the agent reads it until it answers. The wake-ups on both sides show as *not waiting*, as do `shmat`, futexes
  and faults that the agent has not yet read.
- The tracer runs a static program's calls on another stack, so those have no source line. Its faults do.
