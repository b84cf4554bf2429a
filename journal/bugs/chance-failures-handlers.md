# Chance failures in the proofs, conformance, differential, known and unit tests

A model ran these suites on crowded cores, which a BPF program on a timer froze at random: for 10 to 20% of the time, and up to 80 ms at once.

## `test_repeats_of_a_signal_merge_while_its_handler_waits`

**How it showed.** In CI, a dynamic program with one thread died of the tick after the one that its one-shot handler had taken.

**Causes.**

- That handler's [write waited for the agent](first-write-meets-next-tick.md).
- Static programs with threads met [a bug in the tracer](late-tracer-doubles-one-shot.md).
- The test was wrong too. Its write woke the reader, which could take the processor until the next tick or signal. Linux kills such a program as well.

**Fix.** Both bugs are fixed. The handler reports by its exit status, the program binds its symbols as it starts, and a new way makes a write that has no reader. The periods and the delay are the same. These are deaths among runs of the 28 older cases:

| | On Linux | On Keyspan |
|---|---|---|
| before | 21 of 3,243 | 4 of 339 |
| after | 0 of 2,234 | 0 of 662 |

The new way and the dynamic cases of `again` and `blocking` also passed 1,281 runs of 1,281, with freezes of up to 120 ms.
With the merging of one-shot repeats taken out, all 12 cases that use that handler fail.

**What is left.** A program still dies if it loses its processor for half a period between the shim's last look at the clock and its handler's first system call.

## The order of receivers in a failover

**How it showed.** `test_receivers_that_block_during_a_failover_keep_their_order` once found its last two receivers swapped.

**Cause.** The test was wrong. A call's place dates from when its agent takes it, and the test only waited 20 ms for that. Where a clock is wrong, a call is also placed late by its time on the way to the new head.

**Fix.** The test pauses the only voter, so that the failover waits for all six calls. It asks each agent whether it has one call before it begins the next. With right clocks it then needs no gap, and with a wrong one it leaves 250 ms.
The three cases passed 24 runs of 24. They fail if the head trusts wall clocks, or does not line calls up.

## The conformance suite's time

On a cluster it had taken 112 s with an earlier build, and 210 to 470 s with this one. Five cases' limits had been raised.

The slowest cases are long chains of hand-overs between a thread, its tracer and the agents, so they wait for every busy or frozen core. `short_lived_threads` makes 9,000 threads in turn. As a static program it took 29, 38 and 79 s with one build, under different loads.
Those five cases make no more hand-overs than on 0.7.0. These are context switches, in one run each:

| | 0.7.0, unoptimised | Now |
|---|---|---|
| dynamic | 464,000 | 424,000 |
| static | 1,221,000 | 1,065,000 |

We did not compare times on a quiet machine. A limit only ends a hang, so every case now has at least two minutes.

## Left as they were

| Tests | Failures |
|---|---|
| the unit and differential tests, `proofs.claims` and the conformance suite on the bare kernel | 0 in one run |
| `proofs.misses`, and the counts of misses in `proofs.handlers` | 0 in 5 and 8 runs |
| `first_thread.c`, all passing ways | 0 of 420 |
| the other tests of `known` | 0 in two to five runs |

One run of `conformance.cluster` failed because its first node's agent was silent for 3.6 s, and was expelled. We did not trace that stall. Agents could then wait as long for the kernel's lock on tracepoints, which has since been fixed.
