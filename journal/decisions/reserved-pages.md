# Reserved pages: the road not taken

This design was [prototyped](reserved-pages.patch) and reviewed by models, and is not in the product. Nor is [its second form](the-gate.md).

## Problem
A node must tell another machine before it writes a saved page. Otherwise the survivors of its crash could not know that their copy is old.
[Proofs](proving-a-loops-writes.md) do that in bulk for counted loops. Code whose stores depend on its data still pays a round trip for each page.

## The design
The other machine need only know before anybody outside the writing process can. So a node could *reserve* pages freely, even by guessing, and open them to one process.
That process's system calls would wait at a gate, made of syscall user dispatch and a selector page under userfaultfd. A call, a write to a page that others map, or a timer
would make the agent find the changed pages and report them. After a crash, unreported pages would go back to their saved copies, as if the process had died a little earlier.

## What it gained
These are milliseconds a step, as medians of three on 3 local nodes of a busy machine. Gaps under 25% are noise.

| | Kernel | 0.5.0 | Prototype of proofs | Reserving |
|---|---|---|---|---|
| despike | 2.0 | 299 | 332 | 20 |
| first-break mute | 2.6 | 521 | 304 | 18 |
| scatter-add | 1.5 | unfinished | unfinished | 21 |
| Kirchhoff sum | 81 | 382 | 421 | 80 |
| a `read` for each trace | 1.7 | 338 | 224 | 244 |
| 3D stencil | 5.4 | 771 (one run) | 21 | 21 |
| pipeline | 2.7 | 82 | 26 | 12 |

It tied with proofs on provable code, and won on nearly all the rest. Opening pages in batches was the whole gain: without that, despike took 440 ms.
An open gate added 0.09 µs to every system call. Three cliffs remained: a slab whose save outlasts the timer, frequent calls beside a neighbour that releases, and local processes that write the same pages.

## Why not
**It serves an older copy of a page without being asked.** Today a read gives the latest write or SIGBUS. With reserving, that holds only for observers whom the gate covers.
The review measured several that it does not: a core file, `/proc/PID/mem`, and a process title that `ps` shows. After a crash, any of them could show that a later read was stale.

The first draft was also unsound in six ways. For example, a flag on a page that was already lent could be saved before the data that it announced, and a `read` from a pipe went on behind a shut gate.
A repaired version passed a model check of 19,517 states, but needed ten conditions, among them a survey of threads, shared mappings, devices and tracers at every interval. It was never run under crashes.

A job that can restart after a crash gets the same speed, or better, from [lazy saves](lazy-segments.md), whose losses are loud. Reserving is worth another look only if
users accept that a crashed process may count as having died somewhat earlier than they saw it running.
