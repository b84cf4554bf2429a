# Proving what a loop will write

## Problem
A guess may not take the right to write another node's data ([why](guesses-and-other-nodes-data.md)), so the first overwrite
of 4,096 such pages took 4,096 round trips: 1.3 s against 0.07. But a store that is bound to happen is no guess.

## Options
| Option | Why, or why not |
|---|---|
| match `rep stos`, glibc's loops and gcc's usual shapes | not built: each library version and optimisation level is another pattern |
| run the thread's integer instructions ahead, every lap | not built: 1 MB is about 300,000 instructions, which is slower than fetching it |
| **run ahead, and skip loops** | one mechanism, which also replaced the special case for `a[i] += x` |

`src/core/x86/foresee.cpp` knows the registers and 2 KB of the stack, and nothing else. Any instruction that it cannot run
just makes its outputs unknown, so floating point of any width needs no support. It stops at a call, a return or a branch on
unknown data. At a loop's second lap it supposes that each value keeps its step, and tries one lap on that supposition. The
flags of a sum depend only on signs and zeros, so the first value to reach zero or change sign bounds the laps that go the same way.

Globals are left unknown on purpose: `i < n && !stop` must not be proven. A signal can still cut a loop short.

The registers come from a BPF iterator, so the thread is not stopped. The cache asks at a write miss, takes 2 MB at once, and
lets the scan's guesses use the rest of the proof, once for each page and only until the thread's next call.

## How it was checked
Real code runs on protected pages, and each fault's forecast is compared with the pages then written: five loops in five
builds from -O0 to AVX2, glibc's `memmove` and `memset`, loops made to mislead, and 10,000 random loops. No page was claimed
wrongly, and none of the compiled loops met more than three pages unforeseen. On a cluster, overwriting 4,096 pages of another
node takes under 200 misses. Fortran's loops and Intel processors were not tried by themselves.

Unoptimised nested loops were at first proven only a row at a time. That ended when the interpreter learnt `cdq` and division.

## What is left
A loop that calls a function in each lap, or whose bound is a global that it reloads, still waits for each page.
