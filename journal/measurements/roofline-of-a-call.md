#The roofline of a call

This follows [waking-cold-cores.md](../decisions/waking-cold-cores.md). The aim was half of 0.3.0's processor time for a call with pauses
around it. **It is missed.** `bench/run semop-paced call-floor` measures it.

## The floor
| A `semop` with a remote home | Floor | Now |
|---|---|---|
| wake-ups | 5: agent, head, tail, agent, thread | 5 |
| packets | 3 | 3 |
| system calls in the thread | 4: the mask twice, a doorbell, a wait | 11 |
| system calls in agents | 12: 4 waits, 3 sends, 3 receives, a signal, a look for deaths | 15 |
| copies in user space for each hop | 2 | about 8 |

`bench/call_floor.cpp` makes those wake-ups and packets and nothing else. On a guest whose host was busy, with 8 nodes:

| One run each; µs of processor time | Floor | Keyspan |
|---|---|---|
| on six cores, where each wake-up starts a halted core | 627 | 1,511 |
| on one core | 98, and later 114 | 617, and after the changes below 443 |

So wake-ups are 40% of a call when they cross cores, and halving it would leave almost nothing for the rest.

## Where the rest goes
A profile on one core, after the changes:

| Share | |
|---|---|
| 27% | switching between threads;
the floor has this too | | 16 % | sending, receiving, `epoll` and the signal; likewise |
| 28% | Keyspan's own code, in which no function reaches 2% |
| 11% | libc, libstdc++, Abseil and the cipher |
| 9% | the doorbell's socket: making, sending, closing and draining it |
| 9% | reading `/proc`, entering the kernel, the shim and the benchmark |

About a fifth of all that is not the call's: eight idle agents use 84 µs in the 1.5 ms between two calls. The five system
calls that identify the caller, which looked like the first thing to remove, are under 0.5% together, so they stay.
Samples gather in tiny functions that are the first to run after a switch, which suggests that cold caches are the cost.

## What each change gained
Three alternating runs on one core gave 452 to 469 µs with the first three changes, 494 to 595 without them, and 310 to 484
for 0.3.0. A second set gave 427 to 569 against 0.3.0's 452 to 598. So they about pay for what 0.4.0 had added.

| Change | Share of the profile, before and after |
|---|---|
| datagrams sealed by one call of libipsec-mb | 5.1% to 1.2% |
| memory read after 10 ms of work, not of time | `pread` and `munmap`: 4.5% to 2.2% |
| timers use the turn's time, and pools of workers are no longer tasks | the clock: 2.0% to 1.5% |
| link-time optimisation, no PLT, static Abseil | 396 to 546 µs against 427 to 569: within noise. Not taken |
| the same, with huge pages for the heap | 451 to 478. Not taken |

Not built:
- **A futex as the doorbell**, awaited through io_uring, could save most of its 9%. Many machines turn io_uring off.
- **Polling for a paced call's answer** would cut its latency, but costs more processor time than the wake-ups do.

## The waker thread is gone
It is last in `9847766`. On 3 nodes with 4 ranks each it sent 0.3% of the stencil's wake signals, 6% of the farm's and 0.03%
of the pipeline's, too few to matter. It had gained 17% with 64 callers that do nothing but call, for a second core an agent.

## Polling
`SpareCores` compared the whole machine's runnable threads with the agent's own cores, so under `taskset` any other job turned
polling off. The kernel gives no count for each core without BPF. A confined agent now ignores the count, and every agent
rests from polling if giving way has kept it off its core for 500 µs. An agent also polls for 300 µs after a message about pages,
while the next one keeps coming in that time.

## Load
These are from six cores of an overloaded guest, and say little about a quiet machine. 150 nodes were not tried again.

| Two runs each, a second | 0.3.0 | Now | Valkey, 8 primaries |
|---|---|---|---|
| `semop`, 64 callers | 14,900, 24,500 | 20,800, 23,400 | 8,500, 8,700 |
| messages, 64 callers | 9,500, 11,400 | 11,300, 13,800 | 3,200, 6,100 |

Overload was gentle in one run of the mix on 16 nodes. Offered 6,000, 12,000 and 24,000 `semop` a second, it carried 5,960,
7,570 and 8,000. In one run of `bench/run full-queue`, 200 senders at a full queue moved a bystander's `msgsnd` from 362 to
477 µs at p50, and from 1.3 to 3.9 ms at p99.
