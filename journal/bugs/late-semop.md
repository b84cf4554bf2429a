# A semop or msgsnd took effect after its thread's death was seen

Summonses [have been deleted](../decisions/three-hops.md), since the kernel now holds each caller.

**Found by** the authors of 0.4.0, who listed it, and again by the model tester of clients. A take was on its way when its process was killed.
Another process saw the death and posted, the post arrived first, and the dead process took the unit. A late post changed a value that a
watchdog had already read, and a late message followed the one that closed its job. A stop, or a handler that left by `longjmp`, did the same.

**Cause.** A call that could finish as it arrived was never asked whether its thread still lived.

**Fix.** A call may take its place in its object's order only if everything before it began while its thread lived. So the home sends a
*summons*, and the call runs when its node says that the thread is present (`roll_call.h`). Later calls stand in line behind it and are
summoned at once, so the round trips overlap. An earlier note feared that each would wait for the one before.

A summons is spared when it could change nothing: if the node has answered one since the last call of another node that matters, and if
the calls commute, as posts do. A call that goes to sleep needs none, since it gets an offer. A call that waited on its node for a save is
checked again as it leaves.

A blocked sender's invitation had the same flaw: a message sent after its death could pass its claim. A woken sender now joins the line like
any other, which replaced the reserved room and the sleepers' share. The log message about late calls is gone, with all that fed it.

**Tests.** `LateCall.*` in unit.sysv, and the `*_on_its_way_*` cases of `tests/clients/test_ends.py`.

**Cost.** Two hops for a take or a send that follows another node's, and for a node's first post after a read. A node that falls silent
under a summons holds up its object until it is suspected. A lone caller, a contended lock and a hand-over to a sleeper cost what they did.

| Simulator, in hops | before | after |
|---|---|---|
| barrier at zero: the others wake, the last passes | 3, 6 | 5, 8 |
| barrier at a turnstile: the same | 7, 12 | 9, 14 |
| barrier of neighbours, the last; a step of a master's barrier | 6 | 8 |
| write, send and read, on one queue in turn | 8.2 | 10.2 |
| a stencil's step, at most | 20 | 22 |

**A full queue.** In 0.4.0 a message kept its room for three hops: the answer to its sender took two, and the receive one. The receiver's claim
([own-exit-late-call](own-exit-late-call.md)) makes that five. With 64 messages and hops of 0.9 ms the ceiling falls from 23,700 to 14,200 a
second. `full-queue-recovers` offers 12,000, and had been lowered to 8,000 when it failed.

| | messages a second when behind |
|---|---|
| a blocked sender is invited when its room is free, beside the summonses of new ones | about 8,000 |
| it is summoned when the message that it will replace is offered | 13,000 |
| the same in the first second, while connections open and some nodes go through aggregators | 10,300 |

So 0.4.0's workload is carried again, but its backlog outlasts the scenario's 1.75 s; given 7.75 s, 20 seeds of 20 pass. The scenario is back at
12,000 a second, with its stall and deadline, and has room for 74 messages. As before, a queue whose blocked senders take a round trip of
their own could not keep up with that: 74 in seven hops is 11,700. That easing [has been undone](full-queue-eased.md).

**What is left.**
- Since fixed: [controls, creations and the last pid](late-control.md), [sleepers and full queues](late-undo-op-serves-later-sleeper.md),
  and [a call that lay in its slot](stale-call-follows-claim.md). Posts no longer count as commuting.
