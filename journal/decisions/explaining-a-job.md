# Explaining a job: wall time, causes and remedies

## Problem
A model that tried 0.7.0 as a customer found that [the profile](profiling-a-job.md) said where a job waited, but not why. It never named the signal handler that was the largest cost.
It ranked by the sum over threads, so a serial phase that took a third of the job was sixth, at 2%, and idle workers were first. It watched only a window, and no metric named a job.

## Which processes are the job
| Option | Verdict |
|---|---|
| descendants of `keyspan run` | Misses ranks that `srun` or ssh start, and orphans. Not built |
| a mark in the environment | The agent would have to read each program's memory, which can block. Not built |
| the user's processes in the key space | Chosen. Two jobs in one space are mixed, but they share their keys anyway |

The profiler is a child of `keyspan run`, in a session of its own, and the supervisor signals it at the end. As a parent it would have changed the job's `getppid`, signals and terminal.

## Ranking
A window has 32 slices, and each slice's time is divided among the threads that are at work in it: running, or waiting for Keyspan. Whole windows of a second would be too coarse:
a serial 0.3 s beside 0.7 s of 24 workers would get 2%. A true critical path needs to know which call woke which sleeper, across nodes, and was not built.

Two things are estimated.

- **Whether a call slept.** The agent is not told, and a notice would cost every blocked call a packet. A call counts as a sleep if it lasts over four times the lower quartile of the node's calls, and only one quartile of it is then work.
  At first the last three quartiles of every sleep were work. That gave a master's idle workers 25% of the job, in the first row.
- **Whether a thread that is in no wait is at work.** A parent in `wait` would halve every serial phase. Such time counts in full only if the process gets a quarter of a core.

A node sends only so many tallies. Dropping the shortest made the profile of 500 processes on one node miss over half of their calls, so those are now counted with a longer one of the same process and object.

Sleeps have a list of their own, by threads' time, since a contended lock gives its wall time to its holder's waits.

## Causes
Each fault says what it needed: a visit, a mapping, a page that another node took, another copy, or a right to write. A write also says what kept its proof short.
Most misses at a bad place get no proof, so the prover keeps each place's last verdict, which costs one insertion for each proof.

The first guess was that the instruction at which a proof stops is the obstacle. It often is not, since a proof goes past stores that it cannot place. A scatter was blamed on the next system call, and `eikonal` on a branch in libgfortran.
A proof now also notes the first stores that it passed in that way, and both get their own source lines.

A wait at a latch is now a wait like any other. The handler's address is read from its guard, with the same rights as a stack.

| Program, 6 ranks on 3 busy nodes | First row | Cause given |
|---|---|---|
| the suite | pages, 37% | visits to a status page, in `beat` |
| 2D stencil | saves 27%, pages 26% | saves before the barrier's `semop`; then rights, and pages that neighbours took |
| `binning` | pages, 56 to 68% | addresses that depend on shared data, in `memmove` |
| `eikonal` | pages, 47 to 64% | a test of the data, in `relax` |
| one sweep beside a timer of 500 Hz, linked either way | pages 28%, the handler's start 20% | the handler for SIGALRM, by name and line |

The suite took 2.84, 2.89, 2.96 and 2.65 s with `--profile`, and 2.79, 2.71, 2.59 and 2.69 without, in turn on eight cores of a busy machine. That is about 6% more.

## Metrics
Each call, fault and save adds to its key space's times, by one hash look-up. That takes 5 ns with 1 or 64 spaces, and 6 ns with 1,000.
A `semop`'s p50 was 114, 86 and 120 µs before, and 82, 82 and 122 after, in turn on a busy machine.

Users make spaces, so a node keeps 64 apart and adds up the rest. Dropping a space's series as its last process ends would hide a job that runs between two scrapes, so it stays until its place is needed.

## What remains
- Wake-ups are still not seen, and on loopback they are a large part of a call. So *not waiting* is too large for a job of many small calls, and a serial master can be missed there.
- The time between two windows is not recorded.
- A job that removes its objects within its first quarter of a second gets their ids, but no keys.
