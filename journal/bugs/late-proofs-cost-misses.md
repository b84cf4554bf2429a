# Putting off proofs in critical sections put a program over its count

**How it showed.** The row `infill` of `counts.programs` failed one run of three, before the change was released.

**Cause.** A critical section got no proof until one in its segment had used a second page. That was [to spare first proofs](../decisions/what-limits-the-load.md), which took 6% of a profile on 38 nodes. These are `infill`'s misses for each step, whose limit is 4.33:

| Build | Runs | Mean | Over the limit |
|---|---|---|---|
| before | 14 | 3.4 | 0 |
| with the change | 42 | 4.8 | 28 |
| with only that taken out | 14 | 3.3 | 0 |

**Fix.** The change is taken back, and the limit stays.
