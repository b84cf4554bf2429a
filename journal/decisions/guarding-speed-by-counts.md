# Guarding speed by counts

**The problem.** 0.7.0 was released with three large slowdowns, and no test failed. CI runs many tests at once, so it cannot assert times. [tests/counts](../../tests/counts/README.md) asserts counts.

## Programs
These are whole runs' counts on four cores of a busy machine, at half the guard's length. The last two runs of each had eight busy loops beside them.

| | Misses | Visits | MB sent |
|---|---|---|---|
| 2D stencil | 332, 315, 325, 311, 319 | 0 | 53, 53, 50, 52, 55 |
| farm | 119, 115, 113, 114, 118 | 0 | 8.6, 8.0, 8.0, 8.0, 8.8 |
| `depthmig` | 635, 658, 618, 802, 910 | 1,121, 1,016, 1,087, 584, 273 | 46, 45, 42, 46, 50 |
| `bricks` | 884, 547, 574, 605, 564 | 11, 576, 560, 514, 560 | 8.5, 6.5, 6.8, 6.9, 6.7 |
| `scatter-alone` | 358 each time | 0 | 3.3, 1.8, 1.8, 4.5, 3.3 |

Most are steady, although their times differed by three times or more. The rest gave these rules:

- A hot page may or may not be pinned, which trades misses for visits. So the five runs that set a limit include loaded ones, and every run may make 200 visits.
- Bytes can double from one cluster to the next, probably with the placement of shards. So a count fails only if it is too high in three runs, on new clusters. A lost gain is too high in all of them.
- The test keeps to four cores, so that a large idle machine has the same races as the one that set the limits.
- The three `contention` programs are left out. They spin for a fixed time, and their misses for each step went from 3.5 to 27 with the load.

With the final limits, the test passed beside 4 and 12 busy loops on its four cores, in 63 s each time. One of those 98 rows needed a second run. With no loops it took 40 and 81 s, on a busy machine.

### Visits were a time in disguise
The first guard limited visits by themselves, and failed CI on an idle machine. A page is pinned above a *rate* of conflicts, so a faster run makes more visits and fewer misses.
The five runs that set the limit for `depthmig` with lazy segments were all on a busy machine. I had seen that trade in the table above, and wrongly thought that five runs would cover it.

| `depthmig`, strict and lazy, for each shot | Least of 20 runs | Most |
|---|---|---|
| visits | 0.3 | 20.6 |
| misses | 9.3 | 17.8 |
| twice the misses, and the visits | 33.0 | 41.1 |

So the guard now limits that sum, as *trips*: a miss and its save are two, and a visit is one. Misses keep their own limit, since the loaded runs find their worst.
The old limits together allowed that row 53 trips, and the strict one 68. The new ones allow 48 and 50. Raising the limit on visits would have mended this one row only.

### Five runs are too few
We then checked new limits from five runs against 23 further runs of the same code, 15 on a nearly idle machine and 8 beside the whole test suite.
Twelve counts were over in some idle run, and the chance that some count is over three times in a row was 2%. Beside the suite it was about 40%. The two scatters' misses double in one run of five.
So a limit is now also a tenth above the worst of the further runs. That raised 27 of the 147 limits.

With the new lazy rule, `farm-lazy` sends 1.7 MB a step in place of 0.65. Its whole run sends what it did: the model is now saved at its first read, which is inside the counted steps.

## Calls
The simulator's counts are exact, and its twelve rows take 7 s. A call's hops are its mean wait, so a busy object that serves its callers one at a time shows as well as a longer path.
A margin of a quarter can miss a step from four hops to five. The scenarios in `src/sim/hop_scenarios.cpp` demand those exactly.

## Undoing gains
0.7.0's build, with today's programs, fails 30 of the 49 programs' rows and one row of calls. The programs' limits here are those of the first setting.

| Its slowdown | Row and count | 0.7.0 | Limit |
|---|---|---|---|
| no proofs beside handlers | 2D stencil, misses a step | 388 | 26 |
| | Fortran stencil | 1,511 | 42 |
| | `slab` | 410 | 1.3 |
| the same with lazy segments | 3D stencil | 36 | 18 |
| | `depthmig` | 56 | 20 |
| a busy set serves one take in each round trip | `plentiful-set`, hops of a take | 169 | 3.8 |
| | its offers | 1 | 0.05 |
| | packets for each call | 5.3 | 1.6 |

The lazy Fortran stencil's row did not fail, and the lazy 2D stencil's only just did. So those counts do not show all that made lazy stencils slow in 0.7.0.

The guard's first real catch was a bad build. An agent that was linked from a compiler cache's objects made no proofs at all, and failed 31 rows. The same commit passed a stencil's row once its page code was compiled without the cache.
