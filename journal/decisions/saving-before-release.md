# Saving pages before a release

Some pages of busy processes are now [spared](sparing-neighbours.md).

The settings `save_before_release` and `save_alongside`, and `bench/failover-save-policy`, have been [deleted](removing-unsafe-settings.md). Every release saves.

## The problem
One lost page can end a job of days. If pages are saved only when they go quiet, a crash can lose work that a process
had finished, unlocked and reported. Saving a node's dirty pages before its releasing `semop` or `msgsnd` takes
effect closes that, but puts a round trip in front of those calls. The rule set beforehand: it is the default unless
it costs the imaging job more than 10%.

## Measurements
`bench/failover-save-policy`, 8 local nodes, ten runs of each setting in turn, one random crash a run. The 32-core
machine was shared, at a load average of 25 to 100, so the counts are better than the times.

| `save_before_release` | true | false |
|---|---|---|
| imaging job at 49e2e12, median (range) | 4.7 s (3.4 to 5.4) | 8.2 s (6.1 to 13.5) |
| crashes that lost a page; most pages lost | 1 of 10; 53 | 9 of 10; 1,094 |
| imaging job at 8ca7edf, on a busier machine | 8.4 s (6.2 to 15.7) | 8.0 s (5.2 to 18.7) |
| crashes that lost a page; most pages lost | 0 of 10 | 6 of 10; 288 |
| call mix at 0.1x, at 8ca7edf: releasing `semop`, median p50 and p99 | 2.0 and 12.7 ms | 2.1 and 11.5 ms |
| `msgsnd` | 2.6 and 13.7 ms | 2.7 and 12.8 ms |
| a store | 6.7 and 41.9 ms | 5.4 and 32.8 ms |
| crashes that lost a page; most pages lost | 2 of 10; 1 | 10 of 10; 7 |

The mix was run at 0.1x, because the shared machine did not hold 1x.

## Choice
It stays on. Over all 30 crashes it cut those that lose a page from 25 to 3, and what it still loses was being
written at that instant, or lay just ahead. The medians put its cost to the job at 5%, which is inside the noise here:
these runs cannot rule out 10%.

We expected the calls to pay. In the mix it is the stores that do: a saved page has given back its write right, so
the next store faults again.

The first row was a surprise, with the weaker setting nearly twice as slow in every pair. It went away after
write-ahead learnt to take over another node's unsaved run in one batch, so the likely cause is that tiles left
unsaved had been recalled a page at a time. Other changes landed in between, and that was not isolated.

## A reader that kept a guess alive
`sweeps_under_random_faults` failed one run in five: a crash lost a page 656 ahead of a sweep that had already released.
A release withdraws the write rights that it has only guessed at, but it spared any page for which a thread was waiting,
even to read. The right then arrived after the release, and nobody saved the page for 80 ms or more. The cause was found by
reading, and `PageRelease.AWaitingReaderKeepsNoGuessAlive` reproduces such a loss. Now only a waiting writer keeps the request.

## Sending the call with its pages
Sending a release alongside its save, and returning when both are committed, saves up to 1.5 round trips. But the receiver can act on the message before the pages are safe, so a crash can
deliver a result's announcement and lose the result. That breaks the one rule a job can build on, so it is `pages.save_alongside`, off by default. A `SEM_UNDO` unlock always goes alongside: a
crash would give that lock back too, so nobody can tell. What a release covers was narrowed later, in [private runs](private-runs.md).
