# Summaries of loops trusted too much, and a crash lost released pages

A testing model read the first version of [summaries](../decisions/summaries-of-loops.md) and wrote 55 traps for it. No release had these bugs.

| Assumption | Legal code that breaks it |
|---|---|
| A store to an unknown place cannot reach the slots below the lowest address that a function takes in its frame. | `cells[k]++` takes no address. `add(cells + 4, -3)` and Fortran's `NC(-2:2)` take that of the middle. |
| A pointer plus an index stays in the stack, the statics or the rest. | A pointer that is kept as a distance from its own address. |
| A loop that tests a counter in each lap is no wait. | `while (!flag && --left)`, with 0 for no limit. |

The first came from proofs for threaded programs, where it was wrong in the same way, though harder to meet. Our own trap hid it, because its `asm` took the address of each array's start. Over 100 random programs missed it too: each began by copying into its array.

**Fix.** A store to an unknown place ends a proof again. With other threads, a frame's slots are known only if its function takes no address in it at all.
A loop that has an exit on data is summarized only if its counter and bound are known, and allow at most 2^20 laps. One assumption is left, which C and C++ make too: a loop whose only exit compares a counter with a fixed bound ends.
It is checked wherever both are known.

**Cost.** A transform in a private buffer ends a proof again. That had cut one program's misses from 8,000 to 600.

**Tests.** `aliased.c` and `waited.c` in `tests/proofs/kernels`.
