# Helper threads for a full loop

## Problem
One thread did all of a node's calls, so four large machines carried under half of the customer's load while most of their cores idled.

Timings are from an idle KVM guest with 32 AMD EPYC cores, with the plain GCC build and 4 local nodes. The profiles are from 8 busy cores of a like machine.

## Where a full loop's time went
| Share of the loop | `mix` | `requests` |
|---|---|---|
| the shards' steps, as head and tail | 29% | 24% |
| writing answers to FUSE, nearly all of it the waking of the program | 19% | 15% |
| reading and starting calls, with their credentials | 13% | 13% |
| sending datagrams | 4% | 5% |
| the rest: links, decoding, the caller's side of results, and pages | 35% | 43% |

So shard loops alone can gain at most 1.4 times, however many there are. With the answers too, the bound is 1.9 for `mix` and 1.6 for `requests`.
In bulk transfers the shards' own work is too small to see, and workers already seal and copy.

## Options
| | |
|---|---|
| Several shard loops, each with its own links and port | Not built. One thread takes all the steps in about half of the time that the loop needs for the rest, so a second would idle. Each would need its own connections, paths and part of the budget. |
| Extra agents that only hold shards | Not built. They would also take the links' share, but change membership and placement, and add a hop to every call at any load. |
| A thread that always has the shards | Not built. A lone call would wait for up to four more wake-ups. |
| **Lend all the shards to one thread, a batch at a time, while the loop is full** | Chosen. It needs no message, lock or setting of the protocol, and a loop that keeps up runs the same code by itself. |
| **Write the answers on another thread, at the same times** | Chosen. An earlier trial of this lost. It began whenever a loop was awake for half of the time. |

## What each gained
The variants took turns every 0.3 s within one overloaded run. These are medians of three or four turns, in thousands of calls a second.

| | No helper | Answers only | Steps only | Both, from 8 answers or 16 steps in a turn | Both, from 2 or 4 | **Both, for everything** |
|---|---|---|---|---|---|---|
| `mix`, 900 processes | 87 | 105 | 112 | 146 | 131 | **156** |
| `requests`, 900 | 43 | 54 | 56 | 60 | 67 | **73** |
| `semop`, 128 | 77 | | | 78 | 105 | **130** |
| `semop`, 24 | 49 | | | 50 | 45 | **66** |
| `semop`, 8 | 30 | | | 29 | 29 | **32** |
| one set, 64 | 76 | | | 64 | 76 | **99** |
| one queue, 64 | 45 | | | 37 | 47 | **62** |

The columns for one helper have the least batches of 2 and 4. I had expected small batches to be better done on the loop. They are not, presumably since the shards then keep changing caches, and the helper falls asleep between its batches. So there is no least batch.

These are single runs of `bench/run`, with the policy below, but without its rule on faults, and with one window in place of two.

| | Without | With |
|---|---|---|
| `mix`, share of the load | 0.52 | 0.95 |
| `requests`, share of the load | 0.34 | 0.57 |
| the same on 8 nodes | 0.50 | 0.69 |
| `requests` at 0.4 of the load: a request's p50 and p99, ms | 170; 1,130 | 2.9; 43 |
| `hot-set`, thousands a second | 71 | 94 |
| `own-sets`, with 8 callers | 37 | 36 |
| a lone `semop`, p50 in µs, on 4 nodes and on 1 | 143; 64 | 131; 70 |
| the imaging job, times the kernel | 1.12 | 1.17 |

In the last two rows the helpers were on for only 0.2 to 0.3 s of each agent's life, which is one spell, so those differences are taken for noise.

## When they help
`os::HelperPolicy` judges every 20 ms. Helpers begin if twice running the loop worked for nine tenths of that time, in turns of 50 µs or more, mostly on calls, and the machine has a spare core.
One window would let a single stall start them, and a lone caller on busy cores took 5 times as long with helpers forced on. They end when loop and helpers together have not worked that much for 200 ms. An agent needs four cores, counting a cgroup's cap, and those of a local cluster share theirs.
A helper polls for 0.3 ms for its next job while a core is spare, so a full agent uses nearly three cores.

**A loop that is full of faults gets none.** Page shards are lent like the others, but a thread's misses wait for each other, so a hand-over only adds to them. Before this rule:

| Times the kernel, one run each | `pipeline` | Fortran stencil | `binning` | `eikonal` | `triggers` | `statics` | `decon_service` |
|---|---|---|---|---|---|---|---|
| without helpers | 4.8 | 12 | 77 | 75 | 61 | 16 | 3.4 |
| with them | 5.6 | 15 | 87 | 76 | 61 | 15 | 3.5 |

## Why it is safe
The shards have their own map, and their only inputs and outputs are messages, in order. So a loan is to the protocol a delay of those, and of the map. Messages that could reach the council, and all copies, are handled between loans.
The simulator lends shards in a fifth of its random runs, and has two scenarios with planted bugs (`src/sim/shard_loop_scenarios.cpp`). `force_helpers` makes real agents hand over everything, for the fault tests and TSan.

The loop waits for a helper in three cases. It does so to tell a shard's size, for a drain or an eviction, and for the answers before it asks the kernel whether a thread sleeps. And it does after a loan of a second, since a node whose shards are stuck must fall silent.

## What is left
The goals were twice the load for `mix`, and all of `requests` with p99 under 5 ms. Both are **missed**. The loop is still full, with the programs' side and the links.
Moving the links and sockets to the shards' thread would take perhaps a third of that. Beyond it the callers themselves must be divided, and calls, exits and saves share one order on a node.

## Bulk
These are GB/s for 2 GB, in two runs each. One process writes, and a release ends each write.

| | Before | With sampling | Beside it |
|---|---|---|---|
| a load from a cached file | 1.21, 1.29 | 1.44, 1.21 | the kernel: 1.18, 1.26 |
| a load by a loop | 1.24, 1.29 | 1.59, 1.42 | the kernel: 1.06, 1.11 |
| a rewrite, with its saves | 1.40, 1.47 | 1.47, 1.49 | four bare sealed streams: 3.6 |
| a cold read by another node | 2.83, 2.78 | 2.88, 2.73 | four streams into a file: 3.8 with huge pages, and 2.5 without |

So on idle cores a load meets its goal of 1.1 times the kernel. Saves reach 40% of the streams, and a cold read 73%, against goals of 50% and 80%. Half of what that reader reads is in its own shards.

A fifth of the loading node's loop read each extent back, to see that the program had [skipped no page](../bugs/skipped-pages-are-charged.md). It now reads 16 pages of each (`core/pages/prefetch/fills`).
Faulting in each new block at one stroke gained nothing: 1.39 and 1.37 for the two loads. Huge pages for blocks gave 0.61 and 1.67 for the first, and 1.26 and 1.43 for the second, so they were dropped too.

A writer still waits while the loop clears and maps its next extent, for about 0.3 ms of each MB. Mapping that ahead is the next step.
