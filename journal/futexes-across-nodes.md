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

## What it cannot do
A wake-up that leaves the word as it was does not cross nodes. libc's primitives always change it. Robust and
priority-inheriting mutexes need the kernel to know the owner, so initialising one in a segment is refused.
