# Calls in round trips

`bench/programs/machines calls` on 8 rented 4-core VMs, whose traffic goes through tunnels. 0.3.0 and 0265454 ran alternately, three times each, with
new keys each time. Figures are the p50 of each run, in raw round trips (*r*, 1.4 to 2.0 ms). Runs were shortened (`--length` 0.6 to 0.8), so
placement had 1.2 to 1.6 s to settle.

| | 0.3.0 | Now | Hops / 2 | Target |
|---|---|---|---|---|
| a master's `msgrcv` and `msgsnd`, 103 workers | 3.94, 4.07, 3.97 | 2.60, 2.12, 2.30 | 2 | 2.3 |
| a message from a full queue | 1.83, 1.01, 1.38 | 1.23, 1.06, 1.04 | 1 | 1.15 |
| a request and its reply | 6.20, 5.28, 6.85 | 3.45, 3.67, 3.27 | 3 | 3.5 |
| lock and unlock, uncontended | 4.09, 4.41, 4.35 | 1.55, 1.16, 1.09 | 1 | 1.7 |
| lock, write a page, unlock | 7.40, 8.18, 8.58 | 2.56, 4.43, 3.66 | | 3.2: **missed** |
| a contended lock's hand-over | 2.12, 1.83, 1.94 | 1.88, 2.24, 2.23 | 1.5 | 1.7: **missed** |
| the same without SEM_UNDO | 3.08, 3.60, 3.03 | 3.01, 2.74, 2.82 | 2 | |
| creating an object with a key | 5.7, 5.3, 5.8 | 2.1, 2.2, 2.1 | 1.5 | 2: **missed** |
| the first 115 without a key | 5.9, 6.4, 6.2 | 1.4, 1.2, 1.2 | 1 | 2 |
| creating a set, and `SETALL` | 9.6, 9.0, 9.1 | 4.0, 4.3, 4.2 | 3 | |
| a get, while 48 processes open the same keys | 1.4, 1.5, 1.4 | 1.4, 1.5, 1.4 | 1.5 | |
| barrier of 48: a master counts them in | 6.98, 6.11, 4.99 | 5.79, 4.21, 3.76 | | |
| each takes one and waits for zero | 4.03, 6.32, 5.31 | 4.76, 4.89, 4.94 | | |
| neighbours only | 3.96, 3.44, 3.70 | 4.51, 4.53, 4.48 | | |
| a gate each, for each process | 3.26, 2.54, 1.92 | 2.28, 2.19, 1.93 | | |
| a turnstile, for each process | 7.22, 5.82, 8.29 | 3.67, 4.98, 4.92 | | |
| barrier of 896 that waits for zero, one run | 15.5 | 18.1 | | |

The first three rows meet their targets in the median run, and each misses in its worst. The contended lock, the neighbours' barrier and the barrier of 896
are no better than in 0.3.0, and perhaps worse; none was profiled. A barrier's time is its period, back to back.

In the queue rows, the latest step while placement settled was 3 to 23 ms late, against 1 to 9 ms in 0.3.0, where nothing moves. One call stalls for each move.
Opening 2,300 keys from each of 896 processes took 30 s, in one earlier run with r = 3.1 ms.

## Which round trip
Pairs of these machines differ threefold, and drift. Against the median of all pairs, the master first seemed to gain nothing: 3.74 r, and then 1.94 r in the next run.
So each row is now divided by the pairs that its calls pass, measured just before and after it. Single runs still vary by a fifth, and some beat their floor.
The page's chain in "lock, write, unlock" is not among those pairs. In the four rows on objects the probe was too short and included connecting, so they are divided by
the mean of that pass's semaphore rows; the probe now has a fixed length.

## The distance to the floor
A packet trace at a lone locker's node showed 0.3 to 0.6 ms from an answer's arrival to the next command's departure: the agent wakes, then the thread, then
the agent. A raw round trip includes one such wake-up at each end, so two more, on cold cores, are about 0.15 r for each call. That covers the queue rows. It does
not cover all of a creation's 0.6 r, or the contended lock's 0.7 r.

Polling was tried in two forms: through the whole wait of a serial caller, and for 0.6 ms after each answer. In two runs each, on a noisier network, neither could be told
from no polling (the master: 2.09 and 2.58 r, 2.36 and 1.72 r, against 2.55 and 2.09 r). Neither was kept.
