# A fault test forgot that a lock's pages can be a private run

`test_learnt_patterns_without_strict_saves` failed once in CI. A crash had taken 24 pages of a lazy segment that the dead process had unlocked.

**Cause.** The test was wrong. Its largest lock guards 96 KB, and a process keeps to one lock for about 16 turns. If nobody else wants that lock meanwhile, its pages become a [private run](../decisions/private-runs.md), which a crash may take. The audit knew that rule only for the pool's buffers. The ledger showed that the lost pages were exactly that lock's, and that the process had died at another lock.

It is rare because the process must have just moved on, while all four others keep away. Fifty plain crashes of a job did not show it. It became common when only the victim could take the large lock, and locks changed every 8 turns:

| Segment | Audit | Jobs of 20 that lost the unlocked run | Verdict |
|---|---|---|---|
| lazy | old | 10 | `released`, as in CI |
| lazy, with the fixes below | new | 10 | `private` |
| strict | old | 0 | |

**Wrong guess.** The latest changes to proofs, hot pages and pins were suspected first. They play no part: the rules that make a run private were as in 0.5.0.

**Fix.** Each process counts its turns in a row under each lock. A lazy segment may lose a lock's run only if it has 64 KB or more, and the dead process had had three turns. Another's write ends that count, and another's read sets it back to one. The faults, their timing, the workload and the seed are unchanged.

## Two bugs that the new rule found

Real crashes are too few to show that a rule is exact. So the same locks ran in a unit cluster, where every node's write rights were compared with the rule before and after each unlock. Both bugs are in rules that 0.5.0 had, and touch only lazy segments.

| Bug | Samples that broke the rule | Fix |
|---|---|---|
| A run that had long been private was so again from its second release, even after another node had overwritten it. That short cut was meant for another node's read. | about 1,300 of 1.5 million | A write by another node starts the count again. |
| A record of one to three pages was guessed to be as long as another lock's run. If it was mapped alike twice, the guess became a trusted forecast, was mapped whole, and passed for a private run. | 565 of 9 million | A lock's forecast earns no trust while the run stops short of it. |

With both fixes, none of 9 million lazy samples broke the rule, and 9% held a private run. None of 1.8 million strict samples had an unlocked page at risk. `risk_test.cpp` has a test for each bug, which fails without its fix.

The first fix costs one more save when a node takes a run back from another writer. Neither fix was timed.

**Left as it is.** A turn that only reads counts towards the three if a trusted forecast has mapped the lock's pages for writing, since nothing shows that they were not written. The audit counted such turns too, until [both were changed](reads-make-private-run.md).

**Set aside.** Shrinking the lock below 64 KB would have hidden both bugs, and so would excusing every unlocked page.
