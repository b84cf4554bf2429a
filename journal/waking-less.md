# Waking less

This follows [roofline-of-a-call.md](roofline-of-a-call.md). Figures are from idle 32-core KVM guests with 8 nodes, in runs of 1 s, with the variants taken in turn.
Each table has its own guest, and they differ by a third. Every run is given. Profiles of calls are from six cores of a busy guest.

| Aim | Result |
|---|---|
| a message to a blocked receiver, no slower than Valkey made to replicate it | **met** at p50: 169, 160 and 158 µs against 276, 283 and 287. At p99: 766, 268 and 289 against 578, 557 and 565 |
| 64 callers, 2.5 times Valkey's rate | **missed**: `semop` 2.1, 1.5 and 2.3 times; messages 2.2, 2.4 and 2.2. Both were about 1.4 |
| half of 0.3.0's processor time for a paced call | **missed**: 0.94 to 1.0 of it |
| the full load on 150 local nodes, with a p99 under 5 ms | **missed**: half of it is carried, and 0.3 of it has a p99 of 5.4 ms |

## The hand-off
A trace of each system call and switch showed what a sleeping hop is made of: 12 µs to send, 20 µs for the sender to interrupt a halted core, 35 to 60 µs until
that core runs, and then code that takes 20 to 75 µs cold and 15 warm. The sender's agent, the head and the receiver's agent woke in turn. The two reads of `/proc` took 20 to 35 µs.

It also showed a fault. The first receipt of a claim ended the polling, though the answer needs two. So the agent slept again, and so did the thread that it had just roused: two more wake-ups.

Claims, pages and eager calls each had a rule for polling. One rule replaces them. A fault, a served sleeper, a page message or a run of calls is an *event*. An agent polls for
400 µs after one, and for 4 ms while a third of the longer gaps end in that time. A node's commands carry the mark for 4 ms after a wait, so the home is awake when the post comes.

| p50, µs | |
|---|---|
| before | 623, 432, 440 |
| **one rule** | 146, 116, 132 |
| and agents never yield | 162, 162, 142 |
| and threads poll for 3 ms, not 200 µs | 174, 141, 129 |
| and everyone polls for 30 ms | 121, 131, 118 |

The price is processor time: while hand-offs come less than 4 ms apart, each agent on their path uses a spare core. A receiver that has slept for longer still pays for the three wake-ups,
and the benchmark's has slept for 1 ms. Valkey never polls, and without replicating the pop it takes 109 to 115 µs. `handoff-safe` is the fair comparison, since there too the receiver
returns only once two machines know that the message is gone.

## Whole programs gain little from it
The guess was that stencils spend their time in sleeping hops. They do not. A count in the loop showed that an agent that wanted to poll was kept from it for under 3% of that time, and no variant above
moved four programs by more than about a tenth (`stencil2d-zero`: 1.28 to 1.92 s before, 1.48 to 1.63 after, 1.33 to 1.74 with 30 ms). Under `taskset`, beside other jobs, it was about 6%.

The agents are busy instead. For that stencil, their samples were: own code 20%, libc 10%, polling in vain about 12%, userfaultfd 7%, the cipher and TLS 8%, TCP 6%,
writing and punching pages 5%, reading them 5%, datagrams 4%, first touches of memory 3% and signals 1%. So it takes fewer faults and pages to gain, and not quicker wake-ups.
Populating a fresh block in one call costs 2.0 µs a page against 2.8, which would be under 1%, and was not taken.

With as many ranks as cores, polling does no harm:

| 32 ranks, seconds | `stencil2d-zero` | pipeline | farm |
|---|---|---|---|
| **polling** | 1.65, 1.89, 2.05 | 1.06, 1.11, 1.25 | 0.67, 0.77, 0.73 |
| none | 1.81, 2.15, 1.94 | 1.17, 1.23, 1.25 | 0.75, 0.84, 0.82 |
| polling that never yields | 1.78, 1.90, 1.67 | 1.13, 1.23, 1.06 | 0.68, 0.79, 0.66 |

## 64 callers
The agents' loops are the limit, and 30% of a loop's time was in the calls that wake someone: 19% for packets and 11% for signals. `os::Offload` gives both to a second thread, while the loop works
over half the time and a core is spare. It succeeds the waker thread, which sent only signals. Time spent polling in vain no longer counts as strain, here or for the pools of workers.

| Thousands a second | `semop` | messages |
|---|---|---|
| first guest: neither | 103, 104, 116 | 53, 59, 60 |
| the old waker thread | 106, 121, 137 | 67, 73, 76 |
| threads poll for 1.5 ms, whatever the load | 123, 134, 131 | 68, 60, 80 |
| the waker, whatever the load | 141, 142, 158 | 85, 79, 77 |
| Valkey, 16 primaries | 71, 83, 83 | 36, 45, 42 |
| second guest, whose host was busy in the first round: neither | 100, 116, 122 | 52, 66, 68 |
| offloading | 86, 143, 145 | 47, 73, 74 |
| offloading, whatever the load | 122, 181, 180 | 67, 104, 99 |
| Valkey | 51, 84, 86 | 17, 42, 43 |
| third guest: **offloading, up to 1.5 runnable threads a core** | 164, 128, 172 | 85, 100, 93 |
| offloading, whatever the load | 181, 132, 173 | |
| Valkey | 77, 83, 76 | 39, 42, 42 |

The check of the load had cost a fifth. The likely cause is that a thread counts as runnable while its core starts, so that the count kept touching 32. Ignoring the load would have
agents poll on a machine that is full, so a strained thread gets a margin. Whole programs did not move (`stencil2d-zero`: 1.55 to 2.12 s without offloading, 1.48 to 1.59 with it).

At 170,000 a second each of 8 loops has 47 µs for a call, and 2.5 times Valkey needs 40. What is left in the loop is three visits to Keyspan's own code and its libraries, which were 43% of
an agent's time, with no function over 2%, and receiving. The hottest set also draws an eighth of the calls to two nodes. The table below has what was tried against the code's own time.

## A paced call
| Quiet guest, µs | Processor time | p50 |
|---|---|---|
| Keyspan | 441, 442, 421 | 344, 319, 322 |
| the floor: five wake-ups and three packets | 141, 138, 169 | 140, 146, 193 |
| Valkey | | 191, 153, 165 |

| Share of the profile | | In the floor |
|---|---|---|
| 19% | interrupting halted cores | yes |
| 16% | switching to woken threads | yes |
| 26% | the rest of sending, receiving, `epoll`, the signal and small system calls | most |
| 24% | Keyspan's own code, cold; no function has 1.5% | no |
| 8% | libc, Abseil, libstdc++ and the cipher | no |
| 5% | the doorbell's socket | no |
| 2% | the shim and the benchmark | no |

Across those rows, 18% is what eight idle agents use anyway: each wakes 75 times a second, mostly for the beats that find a dead node in 250 ms. So the floor's kinds of work are 60%,
and cost more here than in the floor's tiny programs, which stay in the caches. Half of 0.3.0's time is out of reach even if Keyspan's own code took none.

Earlier trials drowned in noise. These ran at the same time on the same cores, each with its own cluster. Two copies of one build then differ by 1 to 6%.

| Agents' time for a call, less idling, against the plain build | Paced | 64 callers |
|---|---|---|
| no PLT or semantic interposition | -4% | +3% |
| and static Abseil and libstdc++ | -1% | -3% |
| and link-time optimisation, for 20 minutes of compiling | -3% | -2% |
| or the 786 sampled functions laid side by side | -12%, and in a later run +2% | -3% |
| huge pages for the heap | -2% | -4% |
| a timerfd that stays armed, for `epoll`'s time-out | -2% and +4% | |
| no allocations for a parcel that the loop sends itself | +3%, -1% and +2% | |

None was taken. In six such runs the program and its agents used 0.94 to 1.0 of 0.3.0's time, where `671d199` used 0.91 to 0.94. What added that 4% was not found.

## 150 local nodes
| Load | `semop` and messages a second | `semop` p50 and p99 from its scheduled moment, ms |
|---|---|---|
| 0.3 | 17,800 and 11,900 | 0.9 and 5.4 |
| 0.5 | 29,600 and 19,600 | 8.5 and 47; on another guest 5.1 and 28, and with no polling 4.1 and 22 |
| 1 | 29,500 and 19,700 | falls behind |
| 1, with no polling and agents under `SCHED_BATCH` | 37,700 and 25,000 | falls behind |

These are single runs, and the hosts were short of cores in the heavier ones. At twice the most that it holds, the cluster still carries that most.

The full load is 140,000 calls a second, which leaves 228 µs for each on 32 cores. Every agent wakes cold for a message or two, so a call costs what a paced one does, over 400 µs, and its profile on 28
nodes has the same shape. `SCHED_BATCH` lets messages gather, and would make every program wait for its agent's turn. Even then a call itself took 6 ms at p50, so larger batches cannot meet a p99 of 5 ms.
