# Futexes across nodes

## Problem
Process-shared mutexes, condition variables, barriers and POSIX semaphores sleep on a word in the segment. libc makes
those futex calls inline, and a wake-up reaches only its own kernel. A thread can go to sleep on a page that it
already maps, with no fault, so the agent is not told.

## Options
1. **Replace libc's pthread and semaphore functions.** It would miss static programs and hand-written locks, and
   needs a second implementation of each primitive.
2. **Wake all sleepers whenever their page is taken.** Going back to sleep takes a write fault, so idle sleepers on
   two nodes pass the page back and forth for ever.
3. **Watch the word.** After losing a page, look through `/proc/TID/syscall` for threads asleep on a word in a
   segment. Keep a read copy of each such page, and wake them once the word differs from what they expect.

Only option 3 was built. Its costs are bounded in three ways. A node that loses no page never searches. After a search
it rests 100 times as long as the search took, or 3 times if it has found a sleeper in the last 5 seconds. And a page
that keeps changing while its words do not is fetched ever less often, down to once in 10 ms.

A thread that shows as running may have read the word and not yet slept, so the search is repeated, ever more slowly,
until none is running.

## Measured
Three nodes on one loaded machine, from the conformance cases, start-up included: 600 hand-offs of a POSIX semaphore
from node to node took 0.72 s, and 600 of a condition variable 1.35 s. Four sleepers on four nodes stay asleep for a
whole second, and all wake when a fifth node changes the word (`tests/memory/test_sleepers.py`).

## A wake-up that leaves the word as it was
libc's primitives always change the word, but a program's own `FUTEX_WAKE` need not. It woke nobody on another node, and
the program only got a warning. Those calls can be seen, in `syscall(2)` or by the tracer.

| Option | Verdict |
|---|---|
| Such sleepers wake by themselves every few milliseconds | Allowed by futex(2), but a program that uses the wake as the event would see false ones. Not built. |
| Such sleepers wait at the segment's home | Exact counts, but a dynamic libc's wake would miss a static program that sleeps on the same mutex. Not built. |
| Sleepers tell the home, and wait in the kernel | Two round trips for every sleep, and stale entries after a kill. Not built. |
| **The waker asks the nodes that have the segment attached** | Chosen: no state, and sleepers pay nothing. |

The waker wakes its own node's sleepers first. If it may wake more, all sharers are asked at once whether they have one,
which they answer from `/proc`: asking the kernel would allocate a zero page. Those that do then wake in turn, so that
"wake one" wakes one. The cost is a message to every sharer, and a static program's libc pays it too. On three nodes the
static `memory.posix_semaphore` case took 1.7 s against 1.6 before, and `memory.condition_variable` 2.8 against 2.7
(medians of 3, on a busy machine). It was not measured on many nodes.

## What it cannot do
Requeueing, `FUTEX_WAKE_OP` and `futex_waitv` are refused. Robust and
priority-inheriting mutexes need the kernel to know the owner, so initialising one in a segment is refused.
