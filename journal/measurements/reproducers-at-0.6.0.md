# Every earlier reproducer, run on 0.6.0

A model tester that wrote none of the product ran the 109 reproducers of [earlier model testers](checking-the-holds.md#the-reproducers-of-earlier-testers) on ad961e23. Seven ran at a time on eight cores, half of which other tests also used, at a load of up to 275.
**101 passed and 8 failed.** None of the failures is a new bug.

| Case | Why it failed | Further runs |
|---|---|---|
| `unkillable` | It awaits a killed process's end during a cut, and that end is now [held](../decisions/held-exits.md). | With the cut healed after 6 s, the process ended 0.07 and 0.64 s later. Beside a crash or a page in a pipe, it took at most 0.2 s. |
| `shmat-ignores-sigterm` | The same, for SIGTERM in `shmat`. | All nine waiting processes had gone 10 s after the cut healed. |
| `late-zero` | The same, so it never heals its cut, and timed out. | With a timer to heal the cut, all six trials gave the kernel's answer. |
| `crash-loses-stacked-shots` | It demands that a crash in mid-update give no SIGBUS. [That stays](../bugs/crash-loses-stacked-shots.md), since an older copy is never served unasked. | |
| `spin-livelock` | Its control demands that an unfair spin lock starve nobody on one node. It failed twice. | The bare kernel starved a rank too, in one run of five. Without that control, ranks on two nodes got 2,478 and 2,392 turns. |
| `accept-loss-leaks-pages` | Its set-up needs a lucky placement. | The third try found one, and passed. |
| `listing-stalls-agent` | Its set-up did not create 320,000 objects within 80 s. | Alone on four cores, it passed in 32 s. |
| `exit-many-attachments` | The node was frozen for a while. Nothing was killed or expelled. | Alone on four cores, it passed in 58 s. We blame the load, but did not trace the freeze. |

`reload-is-slow`, which failed the last time, now passes: the first load took 1.5 s and the second 1.9.

In `exit-many-attachments` the agent's resident memory peaks at 313 MB, against a budget of 256. The case has a million attachments, and does not judge that figure.

## Open bugs, rows and tests

Each row of the known issues had an expected failure, and the reverse. We then searched the journal for bugs that it calls open.

| Found | Result |
|---|---|
| Seven entries that called a fixed bug open | They now say that it is fixed. |
| An unexplained early SIGBUS | It is [`skipped-pages-are-charged`](../bugs/skipped-pages-are-charged.md), which now has a row and a test. |
| Two limits of snapshots | The manual now states them. |
| [EINTR for a sleeper that gets no core](../bugs/parked-sleeper-loses-place.md#what-is-left) | It did not happen when we tried. |
| [A slow `SHM_LOCK`](../bugs/shm-lock-walks-all-slots.md), and [other remainders](../bugs/verdicts.md#left-by-the-fixes), most of which cost only time | They still have no row or test. |
