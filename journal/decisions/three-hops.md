# Three hops for every call

## The problem
A call that did not sleep took five hops after another node's, and six if a holder lived elsewhere. The extra ones asked whether a thread or a process still lived: the [summons](../bugs/late-semop.md),
the [claim for a message that was already there](../bugs/own-exit-late-call.md), and the [inquiry](ordering-ends.md). The kernel now holds [callers](held-calls.md) and [exits](held-exits.md), so nobody can know of an end before its home does.
We deleted all three, after looking for what else leaned on them.

## What leaned on them

### An alarm
A handler waits for its call, but the program knows when its alarm was due. A take that a cut delays can arrive after both the alarm and a later post. If it takes those units and the handler jumps, [they are lost](../bugs/alarm-jump-loses-message.md).
Linux has the same race for microseconds, so the task is to keep the gap short. The node cannot warn the home, since its warning is behind the call. Only the last of these was built.

| Way | Verdict |
|---|---|
| The link marks what it sends again. | It cannot see what TCP sends again, or what lies unread at a stalled head. |
| The head looks ahead for an interrupt. | The two need not share a packet. |
| The home takes the call back when the interrupt follows. | Another call may have seen it by then. |
| The call carries the time at which it left, and *expires*. | Chosen. It needs no packet, and covers every cause of delay. |

Only a call that would take something at once can expire: a take, a wait for zero, a receive, or a send that could have blocked. Its node then lets a due handler go first, or sends it again with four times as long.
A call lives for four times the node's median call or twice that shard's last, and at least 5 ms. A fixed life would send every call twice just when a home is overloaded.
The first version followed a mean. It learnt a slow network too slowly, and every cut would have raised it.

No safety rests on the clocks. A stamp from the future expires too, and the answer corrects the node's idea of that home's clock. So a skew of over 5 ms costs one round trip for each node and shard.
The simulator's clocks were up to 2 s apart, and four scenarios that count hops saw that trip. Scenarios now have clocks within 1 ms, and random runs keep the skew.

A call can also lie unread while its own agent stalls. The agent finds the interrupt beside it, and lets the handler go first.

### A machine that has lost power
Its processes end at its expulsion, but a program may know sooner. So the analysis that chose whom to ask now chooses what waits while a node is *suspected*. With no suspect it is one test of an empty set.
A call that only sets the last pid no longer waits, so the budgets of questions and the log's doubts about order are gone.

### A process that is let go beside a pinned page
Its end shows before its undo. The node used to withhold all its answers, and gave up after 2 s, since a question named no key space. Now it first *announces* the end to the sets that the undo will change, and only then lets the process go.
Those sets wait for the undo without limit. A process that was let go at its `exec` is let go at its exit too, where it used to wait for ever for its own pin.

### Mappings
| Gap | What closes it |
|---|---|
| `shmat` waited in `recvmsg`, where it could be seen to stop. | The pager prepares the attach, and a held call then carries it out. That costs a local round trip, and saves reading `/proc`. |
| A `fork` went on after 0.2 s, and so set `shm_lpid` late. | Parent and child wait until it is counted. |
| A static program's child had no exit word, so its `exec` was not held. | It gets one once glibc has registered its robust list. |
| `shmdt` is held only after its `munmap`, some processes have no word, and the kernel reports no split of a mapping. | Nothing that we found. |

For the last row one question stays, the *recount*. A segment's `IPC_STAT` asks its sharers, and a use of a removed segment asks one. It names a key space, so one job's pin holds up no other's.
Telling the home beforehand would work for `shmdt`, but not for a split that the shim never sees. `shmat` asks nobody, which also ends the cubic work of a storm of them.

### Zeroing pages
`MADV_REMOVE` kept its summons a while longer, though its thread was held and the node always said yes. It also stopped a dead machine's zeroing from landing after that machine's locks had passed on.
But no shard now lags behind an expulsion that its caller knows of, and an expulsion drops the zeroing. So it was deleted too, which saves a round trip. `Zeroing` in unit.pages checks what is left.

### Blocked senders
A woken sender was summoned, and new senders stood in line behind it. Only the last of these was built.

| Way | Verdict |
|---|---|
| Store its message as soon as there is room. | It takes no hop, but an alarmed sender behind a cut would send after its alarm. |
| Let all new senders pass. | An earlier simulation starved sleepers for 2.3 s. |
| Offer room to the oldest, up to a quarter of the queue, and let new senders pass into the rest. | Chosen. Offered room lies idle for a round trip, so the share bounds the loss. |

### Servers with a type each
A sleeper's claim waited for every earlier offer on its queue, and took the long route while any was open. A lapse only frees messages, so an offer that the receiver could not match cannot change what it gets. Now only matching ones count.

## Results
Hops in the simulator, with no caller on the chain. Barriers show the others' wake, and then the last arrival's own passage.

| | Before | After |
|---|---|---|
| a call that does not sleep, after another node's | 5 or 6 | 3 |
| a post to a sleeper | 4 or 6 | 4 |
| a contended lock's turn | 3 | 3 |
| barrier at zero, 48 or 900 ranks | 5, 8 | 3, 6 |
| barrier with a master, 48 ranks | 10 | 8 |
| the same with 900 | 11 | 9 |
| the same with 48, once the head has moved to the master | at most 10 | 6 |
| barrier of neighbours | 6, 8 | 4, 6 |
| barrier at a turnstile | 9, 14 | 7, 12 |

Each is now the sum of the calls that must follow one another, at three for a call and four for a hand-over that needs a claim. The ninth hop of 900 ranks [spares the head](barriers-and-long-lines.md).
In `full-queue-recovers`, seed 1, the backlog of a 50 ms stall lasted two spans of 250 ms where it had lasted three, and the latest visit afterwards was 6 ms late where it had been 11.

`bench/programs/run calls-lock calls-contended calls-barrier --repeats 1 --length 0.6 --nodes 8 --delay-ms 0.5` gave these medians, in round trips. They are single runs on four cores of a busy machine, and the builds also differ by other changes.

| | Before | After |
|---|---|---|
| a lone lock and unlock, in three runs | 2.3; 2.6; 2.5 | 2.6; 2.8; 2.7 |
| a contended lock, with and without `SEM_UNDO` | 1.8; 2.1 | 1.8; 2.0 |
| barrier with a master | 7.2 | 4.7 |
| barrier at zero | 9.6 | 5.8 |
| barrier of neighbours | 6.3 | 4.0 |
| gates, and a turnstile, for each rank | 2.6; 6.2 | 2.0; 5.7 |

The lone lock was a little slower in each pair, though its hops are the same. We did not find out why. A fourth run, beside other tests, gave 5.4.
`bench/run handoff-safe` took 573 and 1,114 µs before, and 557 and 967 after, where Redis took 375 to 1,049. That settles nothing, but it is not half. Four hops are the floor while the receiver's node must answer for its message.
In `bench/run requests` on 6 overloaded nodes, about 0.2% of calls expired, and at most 7 in any 1,000.

## Tests
`calls-take-three-hops` and the barrier scenarios count hops. `Expiries`, `WokenSenders`, `Suspects`, `Recounts` and `LateCall` are in unit.sysv. The simulator's watchdog now waits until it can see its victim's end,
and 14 of 100 seeds catch an end that is shown too early. The twin test no longer excuses any run. The client tests are in `test_held_calls.py` and `test_exits.py`.

## What failed
`mlockall` reads the exit word's page, which then holds nobody. We had the agent fail that read, since `mlockall` ignores errors. It never returned: by our reading the kernel drops its lock for the read, and then tries again without looking at the result.

## What is left
- An alarm that fires within a call's life can still be followed by a take, and a handler that jumps then loses it. That gap grew from one round trip to a few, and has been [narrowed again](../bugs/alarm-jump-loses-message.md#a-call-that-is-still-on-its-way).
- An `exec` with no exit word can set `shm_lpid` after a `shmat` that followed it within a millisecond, or during a cut. That is in the row `inexact-statistics`.
- A sleeper is [parked](held-calls.md) for microseconds at a thaw. One that is stopped from outside just then stays in `GETNCNT` for a tenth of a second. That is the row `stopped-sleeper-is-counted`.
  Withdrawing the call instead would cost every sleeper its place, and asking its node would bring back inquiries.
- A head moves to a caller that has about ten answered commands in 0.4 s. `test_patterns_under_random_faults` once waited for such a move in vain, with a dozen cores' worth of tests on four. We guess that its calls were too few.
