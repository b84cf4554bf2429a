# Checking the promises after the holds

A model tester that wrote none of the product listed the promises, and recorded clients on local nodes while those were killed, paused, cut off and restarted.

| Code | Records | Faults | Result |
|---|---|---|---|
| soon after the holds landed | 1.94 million | 68 | No violation. Four sets of 501 were too tangled to judge. |
| 42a93bf, after the last fix | 2.33 million | 38 | One alarm, which was the checker's error. Without that one call, the same record passes, with 399 sets judged and 8 too tangled. |

Lost shards, old or full disks, clock jumps, firewalls, memory budgets and `strict_saves = false` were left to the fault tests.

## The alarm
A `semop` waited for two zeros, the first with `IPC_NOWAIT`, and slept on the second. Another process then raised the first semaphore, and a signal later gave the sleeper EINTR. The checker expected EAGAIN.
We first blamed the rule that a thread with a handler due refuses an offer. But Linux looks at such a sleeper again only when a semaphore reaches zero, and the bare kernel gives EINTR for the same steps.

The checker had one more error, which the tester mended before these verdicts. It could put a process's end before its last call, which would hide a missed undo. So earlier verdicts on undo were weaker than they said.

## The reproducers of earlier testers
All 109 ran on 42a93bf, about ten at a time, and 101 passed.

| Case | Why it failed |
|---|---|
| `unkillable`, `late-zero`, `shmat-ignores-sigterm` | Each awaits a process's end during a cut. That end is now [held](../decisions/held-exits.md), by design. |
| `crash-loses-stacked-shots` | [Its SIGBUS stays](../bugs/crash-loses-stacked-shots.md). |
| `reload-is-slow` | Not mended: a second load took 22 s, and the first 0.9. |
| `listing-stalls-agent`, `read-costs-memory` | They timed out at a load of 60. On quieter cores they passed in 38 and 17 s, against 47 and 16 s before the fixes. |
| `accept-loss-leaks-pages` | Its set-up needs a lucky placement. In a second try it passed, and the code from before the fixes failed in the same way. |

The imaging job's image is identical to the bare kernel's. On idle cores, the test of [a static timed wait](../bugs/static-wait-misses-signal.md) passed 19 runs of 19, but so did the old code, 20 of 20.
