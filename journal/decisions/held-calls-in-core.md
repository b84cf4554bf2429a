# Held calls are decided in core

## The problem
The dispatcher decided whether a signalled thread gets its message, EINTR or a restart. It did so in `host/programs`, with no assertion. A call's state was a mix of ten flags.
The simulator had its own short model of a thread, so [parking](../bugs/parked-sleeper-loses-place.md), the look at a dying thread and [kept buffers](../bugs/neighbours-crash-loses-message.md) never met a random fault. Several lost messages were found there, each by a tester on a real cluster.

## The decision
`sysv::HeldCalls` makes those decisions, in `core/sysv/held`. It asks Linux through `HeldThread`: nine questions about a thread, and a few ways to answer it or fetch its buffer. The agent implements that in `dispatcher_held.cpp`, and the simulator in `thread.cpp`.

A call has one phase, and each move is checked against a table, in the agent too.

    Held ◀──▶ CatchingUp ──▶ Parked ──▶ Held, once its thread is back
      │           │            │
      ▼           ▼            ▼
      Interrupted ◀──────── Deserted

Two smaller changes went with it. Each verb of `Update` is a type with its own fields, and `Resume` and `Stored`, which name no blocked call, are commands. `caller.cpp` is split by job.

| Option | Verdict |
|---|---|
| Move the whole dispatcher. | Most of the rest is slots, credentials and calls that the agent serves itself. The interface would have been as large as the code. |
| One interface for the node, whose methods take a thread's id. | Ids are reused, and each question would need a look-up. |
| Merge the phases with `Caller::Pending`. | The pager and the end of a process call without a thread. The two records answer different questions: where the thread is, and where the call is. |
| Make "woken" a phase. | An ioctl's interrupt can come in any phase but two, and matters after the call is interrupted. So it is a field. |

## What the simulator now does
- Every `semop`, `msgsnd` and `msgrcv` is held. The agent reads an interrupt up to 1 ms late, and a parked thread takes up to 20 ms to come back.
- A freeze wakes each held thread, and workers get ignored signals. In 150 random runs, 117 parked a call, 3,264 times in all.
- In half of the runs with a queue, some receivers have their buffers in segments.
- Scenarios stop, kill or divert a parked thread, and take a buffer's page during a slow claim.

Six planted bugs guard this, and [the simulator's page](../../src/sim/README.md#planted-bugs) lists them.

## Changes of behaviour
- A call that is parked again now measures its thread's processor time from that parking. It used to keep the first reading, and so could be given up early.
- The sweep looks only at parked calls, and not at all open ones.
- A `kill` that waits for its target's call is answered just after that call, and not just before.

## What was not changed
We meant to skip the page layer for a call that writes no page. In a profile of `requests-no-writes` on four nodes, all of `core/pages` had 4% of the agents' time, its polling included, and the kernel 48%. So that was left.

## What is left
- Random runs stop no thread, since their checkers allow no EINTR without a handler. No handler jumps there either.
- A simulated process has one thread, so the rules for a signal that a sibling takes run only on real clusters.
- Calls that cannot sleep, such as `semctl`, go straight to the `Caller` in the simulator.
