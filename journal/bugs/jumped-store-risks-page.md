# The page of a store that a handler never returns to is at risk

This is [fixed](#the-fix). It was found by reading, and was the last sentence of the row [`ended-loop-risks-pages`](ended-loop-risks-pages.md), with no test of its own.

**How it shows.** With 20 ms of delay, an alarm's handler jumps out of a store that waits for its right. The program prints a line 150 ms later, and its agent is killed. The page, which it never wrote, then gives SIGBUS: three runs of three.

**Cause.** No proof is involved. The request has left before the signal comes, and the shard records the right as it grants it. The kernel takes the thread out of its fault without telling the agent, which learns of that only at the thread's next call.

| Idea | What stands against it |
|---|---|
| When the grant comes, give it back at once if the thread has gone | It shortens the risk to a round trip, and does not end it. A handler that does return would [starve its store](ticks-starve-write.md) again. |
| Hold the handler until the request is settled | It is exact. It needs the guard before every handler to wait for the agent, and the tracer for static programs, which is the large fix that was not kept and more. |

**An attempt that was not kept.** The first idea was built, in about 15 lines. As a grant came, the pager read the thread's `wchan`, and the cache withdrew the right if the thread had left its fault. `memory.ticks` still passed. The test below passed too, which misleads:

| Time from the jump to the line, with 20 ms of delay | Runs that lost the page |
|---|---|
| 150 ms, as in the test | 0 of 2 |
| 70 ms | 0 of 2 |
| 40 ms | 2 of 2 |
| none | 2 of 2 |

So a program that tells at once loses the page as before, and every store that waits would pay for a look in `/proc`. The second idea was not built.

## The fix
The second idea is now built, as [latches](../decisions/latches-before-handlers.md). Every write miss shuts them, so the handler waits until the store's request is withdrawn.
A store to which handlers keep returning must keep its right, or it would starve. Such a store counts as made.

**Test.** `test_a_crash_spares_the_page_of_a_store_that_a_handler_jumped_out_of` in `memory.ended_loops`, whose program now tells at once.
