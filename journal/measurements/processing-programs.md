# Why three untuned programs seemed to collapse

`binning`, `eikonal` and `triggers` were held out, and [did not finish in 8 s](after-loans-and-short-sections.md) where the kernel needs 0.2. We expected a cliff: rights that are lost faster than they are regained.
**There is none. They make about as few misses as the guarantee allows, and those are very many. They still take 55 to 90 times the kernel's time.**

## The least number of misses
On the bare kernel, a preloaded library protected each process's pages at each of its releases, and counted its first writes. On a cluster we traced every fault. These counts are for 24 ranks, with `--seed 1`.

| | Why no proof goes further | Pages written between releases, at `--length 0.1` | Least misses at `--length 0.04` | Misses |
|---|---|---|---|---|
| `eikonal` | Each store happens only if the new time is less than the one in the segment. | 225,000 | about 104,000: one for each page of each strip | 107,900 |
| `triggers` | After each block of 8 KB, a detector may send a message, depending on the samples. | 348,000 | about 51,000: one for each block, if blank pages are not guessed | 54,400 |
| `binning` | Each trace's place is loaded from a segment. | 367,000 | about 80,000: one for each trace, likewise | 99,200, and 6,800 visits |

`binning` also saves each page 1.7 times, because a page that two traces share goes quiet between them.

## What a miss costs
Dividing the times below by each node's misses gives 0.25 ms in `eikonal`, 0.3 in `triggers` and 0.4 in `binning`. That includes saving the miss's one to three pages, and being the tail for another node.
A node's six ranks share one agent's loop, and we take that loop to be full. On four busy cores, agents used 70 to 78% of all time, in these parts.

| Share of the agents' time | `eikonal` | `triggers` |
|---|---|---|
| proofs, with reading the registers | 3% | 24% |
| the rest of taking a fault | 11% | 8% |
| mapping the page and waking the thread | 14% | 12% |
| protecting and copying pages | 6% | 7% |
| the shards, at heads and tails | 15% | 11% |
| the system calls that send, and TLS | 14% | 9% |

The rest is receiving, acknowledging, calls and the loop itself. No one function of the agent's own reaches 1%.

With agents that cost nothing, each rank would still wait for its own misses, at about 0.12 ms each. At `--length 0.05` that is 0.4 to 0.6 s, so **the guarantee's floor is 5 to 7 times the kernel**. The other factor of ten is the agent's loop, and is merely undone.

## Times
The two builds took turns on 32 idle cores. A star marks runs in which the host took the cores away, so that the kernel's runs were slower too, by up to six times.

    bench/programs/run processing irregular --length 0.05 --seed 7 --repeats 1

| Seconds | Kernel | Before | After [the changes](../decisions/walks-and-readers.md) | And with other compiler flags |
|---|---|---|---|---|
| `binning` | 0.14 | 13.2, 12.5, 12.9 | 12.4, 21.9*, 13.5 | |
| `eikonal` | 0.10 | 7.5, 7.6, 7.9 | 7.3, 21.0*, 8.1 | 6.7, 6.7, 7.0 |
| `triggers` | 0.10 | 5.7, 5.7, 5.8 | 5.3, 17.6*, 5.5 | 5.0, 4.9, 5.6 |
| `statics` | 0.30 | 4.6, 6.4, 4.6 | 4.5, 16.2*, 4.6 | |
| `decon_service` | 0.12 | 0.65, 0.59, 0.60 | 0.59, 3.4*, 0.66 | |
| `bricks` | 0.11 to 0.44 | 3.1, 3.4, 3.5 | 3.2, 3.4, 3.0 | |
| `evolution` | 0.20 | 1.8, 1.9, 1.9 | 1.8, 1.8, 1.9 | |
| `horizon` | 0.17 | 3.1, 3.1, 3.1 | 2.9, 3.5, 2.9 | |
| `kriging` | 0.26 | 4.6, 4.8, 4.9 | 4.4, 4.5, 4.8 | |
| `one_way` | 0.07 | 1.1, 1.2, 1.1 | 1.1, 1.1, 1.2 | |

Only `triggers` gained beyond the noise, by 5%. `statics` lost a real cliff, which shows in its run of 6.4 s. Otherwise it is bound by bytes: it sends 6 GB, four times what must cross, since each iteration saves all residuals and most nodes need a few words of each page.

The flags were `-DNDEBUG -mpopcnt -fno-semantic-interposition`. They gain about a tenth here, though [nothing for calls](floor-of-a-held-call.md). They are not adopted: the first turns off Abseil's checks, and we did not try them singly or run the tests with them.

## What a user can do
These are misses in single runs at `--length 0.04`. The cores were too busy for times.

| | As it is | Lazy | Changed | The change |
|---|---|---|---|---|
| `triggers` | 54,400 | 48,700 | 1,800 | Unpack all of a picker's stations, and then run their detectors. |
| `eikonal` | 107,900 | 74,000 | 21,400 | Always store the minimum. It then saves two thirds more, and each proof takes 13,000 steps for 12 pages. It seemed no faster, so the manual does not advise it. |
| `binning` | 99,200 | 108,800 | | |

## Not built
| Idea | Why not |
|---|---|
| Prove past a system call that depends on data, or with data from the segment. | The page would not be bound to be written, so a crash could lose a released page. |
| Keep guessed rights to blank pages across a release. | It helps only a buffer's first lap: about a sixth of `triggers` at `--length 0.1`, and less in a real run. |
| Serve faults on several threads. | It is the way to the floor, and a redesign: the cache and the shards are single-threaded, so that the simulator can run them. |
