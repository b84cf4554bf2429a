# The floor of a held call

[The customer's load](requests-and-locks.md) took over 500 µs of processor time a call on 150 local nodes, and a bare chain of packets took 49. We looked for the difference, and for the floors under four targets.
**All four are still missed. Agents that keep no state at all miss three of them too.**

`held-floor` runs such agents. They have Keyspan's event loop, FUSE hold and sealed datagrams. Five calls in seven send three packets, and the others send the eight of a blocked `msgrcv`.
Its callers never wait for each other, and write no page.

## Targets and floors
These are three runs on a guest with 32 AMD EPYC cores and nothing else. Its host was busy: the cores waited for 3 to 9% of their time. The Keyspan rows marked * are from a quieter guest of the same kind, before the changes below.

| | Target | Floor | Keyspan |
|---|---|---|---|
| 150 nodes, offered 140,000 calls a second | all, with p99 under 5 ms | 132,000 to 139,000, with p99 of 27 to 160 ms | 25,000 to 44,000; 48,000 to 53,000* |
| 150 nodes, flat out | 280,000 | 159,000 to 174,000 | |
| 16 nodes, offered 280,000 | all | 150,000 to 213,000 | 90,000 to 107,000; 98,000 to 113,000* |
| a lone `semop`, p50 in µs | 80 | 77 to 84 | 115; 153; 118 |
| a message to a blocked receiver, p50 in µs | 135 | 248 to 259; 154 to 167 if every agent always polls | 410; 477; 385 |

    held-floor --seconds 1                        # then with --rate 0, and with --nodes 16 --rate 280000
    held-floor --nodes 8 --callers 1 --rate 0 --sleeping 0 --polls
    held-floor --nodes 8 --callers 1 --rate 500 --sleeping 1

The floor then had the output threads described below, which may have lowered its figure for 16 nodes. These are floors for this design on these guests. They say little about bare metal, where a wake-up is far cheaper.

## From 49 µs to 520
| Step | µs a call | How it was found |
|---|---|---|
| a bare chain, flat out | 49 | an earlier run |
| the hold, the cipher, and 4.4 packets where there were 3 | +125 | the floor, flat out |
| paced calls, which share fewer wake-ups | +35 | the floor, paced |
| the protocol's code on cold caches, with leases, receipts and sweeps | +160 | what is left |
| each agent's code at its own random address | +55 | without page writes, the agents took 416, 388 and 381 µs, against 366, 328 and 333 with randomisation off |
| a page write in a tenth of the turns | +95 | the agents took 498, 481 and 466 µs, against 416, 388 and 381 in `requests-no-writes` |

A call makes six context switches. In a profile of the floor, 43% of the time was in waking and switching threads, with about one interrupt between cores and one timer interrupt a call.
Keyspan's own code has no hot spot. On four busy nodes B-trees took 7% of the agents' time, allocation 7%, encoding 3% and cords 3%, and no function of ours had 1%.

| For each call on 19 nodes, before the changes | |
|---|---|
| turns of an agent's loop | 3.1 |
| `recvmmsg` and `sendmmsg` | 4.1 |
| reads and answers, nearly all of FUSE | 3.4 |
| BPF runs, and looks at the door | 1.7 and 0.8 |
| opening, listing and closing files, nearly all for the futex watch | 2.4 |

## What was kept
| Change | Share of the agents' time before it |
|---|---|
| the futex watch [asks a BPF program](thousands-of-processes.md) | 4.9% with six processes a node |
| the memory reserve is tried when the agent's mappings change, or every 200 ms | 0.7% |
| a local cluster's agents share one hook on system calls | none in this load |

Their gains are below the noise of whole runs. Two copies of one build, side by side, differed by up to 9%.

## What lost
**Output threads** (7fdf37d1 and 19639609). A strained loop left batches of three or more packets or answers to two threads. Those system calls are a third of its time, and on 16 nodes 12 cores were idle.

| 16 nodes, thousands of calls a second | From the loop | With the threads |
|---|---|---|
| `requests` | 90; 107; 104 | 98; 89; 63 |
| `requests-no-writes` | 118; 131; 117 | 91; 96; 83 |

Context switches rose from 1.5 a call to 2.3. Our reading is that hot locks and servers bound this load by the time of a hop, and each hop now waited for one more halted core.
The threads also had two traps. Packets that overtook a long backlog pushed it out of the replay window, and a thread whose answer was still queued would have looked asleep.

| Tried on 150 nodes | Thousands of calls a second | Beside it, without |
|---|---|---|
| no address randomisation | 45; 56; 55 | 50; 48; 53 |
| each node's agent and programs pinned to one core, without page writes | 70; 82; 76 | 54; 59; 62 |
| both of those | 97; 88; 86 | 54; 59; 62 |
| `-DNDEBUG -fno-semantic-interposition` | 31; 42; 38 | 40; 44; 25 |
| agents that never poll | 48; 46; 46 | 31; 42; 38 |
| and under `SCHED_BATCH` | 47; 42; 51 | 48; 46; 46 |
| claims as ordinary commands, which saves two packets and costs a hop | 44; 40; 40 | 31; 42; 38 |

The first three gain, probably because agents then share the branch predictor, and keep their caches. But they help only nodes that share a machine. One weakens a root daemon, and the other would cripple a job that computes, so neither was taken.

On four busy cores at 14,000 calls a second, the floor took 214 to 227 µs a call. It took 201 to 213 without the agents' short slice, 176 to 193 under `SCHED_BATCH`, and 254 to 261 under `SCHED_FIFO`.
The first two would leave an agent waiting behind programs that compute. Dropping the forwards that tell nobody anything gave 194 to 223.

## Wrong guesses
- We suspected that 150 agents' BPF hooks taxed every system call. No agent attaches that hook in this load, and there is none on the scheduler or on signals. The hooks in our first profile must have been other clusters'.
- We took the bare chain for the floor. It is a quarter of it.
