# A late survey of mappings was repeated for ever

## How it showed
In CI, the crowd of [250 workers with 4,000 attachments each](exit-many-attachments.md) got its node expelled. Its test file took 474 s, where earlier runs had taken 78 and 139.
Run again on a busy machine, it had made 5 workers after 50 s. `perf` put 90% of the agents' time in `MemoryMap::survey`, on many short-lived threads.

## Cause
Another thread surveys a large address space, and the agent waits 3 ms plus 5 µs for each mapping. A later result was dropped, and the same survey began again. While it ran, the process's faults were refused.
So a machine that was a little too slow made almost no progress. The sweep also retried every such process in one turn of the loop, which by our reading is what outlasted the lease.

## A wrong guess
We looked for a regression, first in the fork that now waits to be counted. But the earlier build, run beside the new one, had the same profile and was expelled too.
One new thing does bring the limit nearer. The [hook on system calls](../decisions/sparing-neighbours.md) took 11% of the time in both profiles, since any agent's hook slows the whole machine. We did not separate its effect from that of the load.

## Fix
A late result is now used, unless the layout has changed meanwhile. A thread that asked for a recount waits for that result. The sweep starts no survey after 20 ms.
A longer wait would only have moved the limit, and would let a program stall its agent for longer.

## Tests
`test_mappings_are_counted_though_every_survey_is_late` in `memory.other_kernel` takes 3 s. Without the fix it had not ended after 40. The crowd's test is unchanged, and passed in 68 s on four busy cores.
