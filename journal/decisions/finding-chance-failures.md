# Finding the tests that fail by chance

## The problem

Before 0.8.0, most runs of CI failed one to three of 356 tests, and seldom the same ones. Many of those runs were on a virtual machine whose host was busy. A run takes half an hour, so repeating it finds such failures too slowly.

## Options

| Option | Result |
|---|---|
| Repeat a failed test, or take it out of CI | Not allowed, and it would have hidden the product's bugs below. |
| Crowd the cores with other work | Tried earlier. It mostly gave time-outs and starved nodes, which said little. |
| Run fewer tests at once | Not tried. It lengthens CI, and the cores are already about 40% idle during the tests. |
| Freeze single cores at random, as a busy host does | **Chosen.** |

A thread that only competes for a core can move to another, but one on a core that the host has taken cannot. [A BPF program](finding-chance-failures.c.txt) imitates that: it runs in a timer's interrupt, and now and then spins for up to 120 ms.
Five models each ran a part of the suite with a tenth to a fifth of the time frozen. Each also read its tests for assumptions about time, and a sixth [checked every change](../bugs/chance-failures-review.md).

## What it found

| Bug in the product | Failed before | Failed after |
|---|---|---|
| [An agent waited for a lock of the kernel until it was expelled.](../bugs/hooks-stall-the-agent.md) It could fail any test that writes pages. | 9 of 52 runs of one test | 0 of 84 |
| [A one-shot handler's first write met the next tick.](../bugs/first-write-meets-next-tick.md) | 30 of 786 | 0 of 483 |
| [A late tracer let two threads take ticks for one handler.](../bugs/late-tracer-doubles-one-shot.md) | 3 of 36 | none |
| [A distant node was not relieved on busy cores.](../bugs/relief-misses-distant-node.md) | 1 of 1 | 0 of 5 |

The second fix [sent ticks to the wrong thread](../bugs/one-shot-guard-sends-tick-elsewhere.md), which the review caught. The tests that were themselves wrong are in the entries for [handlers](../bugs/chance-failures-handlers.md), [calls](../bugs/chance-failures-calls.md), [spreading](../bugs/chance-failures-spread.md), [memory](../bugs/chance-failures-memory.md) and [the rest](../bugs/chance-failures-others.md). The review names those that became looser.

The next two runs of CI passed, beside other load and on a host that at times withheld a fifth of the cores' time. The third failed one test, of [a static thread's cancellation](../bugs/cancel-loses-message.md). Three runs do not give a rate.

## Wrong guesses, and what is left

- We had put earlier expulsions in tests down to a lack of cores, and raised time limits. Kernel stacks showed agents that were asleep on a mutex. Sample the stack before blaming the host.
- Frozen cores also lengthen the kernel's waits for all cores, on the whole machine. So five testers at once slowed each other, and most suites ran too few times to bound their rates.
- `faults-weather` runs at ordinary priority, behind the agents. On crowded cores it [delays packets far more than it is told to](../measurements/promise-check-of-0.8.0.md). A real-time priority cured that in a trial, and is not yet in the tests.
