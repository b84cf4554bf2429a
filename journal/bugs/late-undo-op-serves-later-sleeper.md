# A dead process's call got past the summons

Summonses [have been deleted](../decisions/three-hops.md), since the kernel now holds each caller.

**Found by** the model testers `b-core` and `b-cluster`, on the first [summons](late-semop.md). A process was killed during a cut, with a call in flight.

- Its `SEM_UNDO` post or take served a sleeper that began after the death, though the undo had reversed it by then.
- Its plain post landed after a served or stopped sleeper had shown a zero.
- With another node paused, its message entered a queue that was full until after the death.

**Cause.** The home noted only some calls as ones that a late call must not follow. Sleepers were never noted, and receives only while nobody stood in line.

**Fix.** Every call is noted, and a change runs only if its thread was seen alive since all that has run arrived. Posts no longer count as commuting. Two exceptions are left, each with a reason:

- A lasting post may overlook lone takers that have only gone to sleep, since each could as well have called later. Once anything else runs they count, and a stop's EINTR counts as a call.
- A send may overlook receives, unless it needs their room. It remembers how much had been offered when it was summoned.

A claim now shows, as an answered summons does, that the node's later calls were made later. So a contended lock and a ping-pong pay nothing.

**Tests.** `LateCall.*` in unit.sysv has seven new cases, and `tests/clients/test_ends.py` has each form on a cluster. Two more holes came from reading, and are among them:
a plain post that an earlier post's undo reverses, and a send whose room was made while its answer to a summons was on the way.

**Cost.** Two hops for a post or a satisfied wait for zero that follows another node's call. Nearly all of that is for `GETPID`; see [late-control](late-control.md).

| Simulator, in hops | before | after |
|---|---|---|
| a master's barrier | 8 | 10 |
| barrier of neighbours, the others wake | 4 | 6 |
| 47 gates | 145 | 149 |
| a stencil's step, at most | 22 | 24 |
| hand-over from a waker that never sleeps | 4 | 4 and 6 in turn |

**What went wrong.** With exact room, a new send was summoned for room that those in line were about to take, and one seed in ten of `full-queue-recovers` failed. Such a send now blocks at once, and the queue recovers sooner than before.
