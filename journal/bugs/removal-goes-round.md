# IPC_RMID went round between a summons and a hearing for ever

Summonses [have been deleted](../decisions/three-hops.md), since the kernel now holds each caller.

**Found by** a model tester, who saw a removal take 419 ms where other calls took 30, read the cause in the code, and could not make it hang.

**Cause.** A control on a set with sleepers and `SEM_UNDO` holders needs two proofs at once. A summons shows that its own thread lives, and a
hearing that the holders do. Each proof lapses when a later call runs. Look-ups and listings ran during the hearing, which spoilt the summons.
The calls that the hearing had barred were older than the next summons, so they ran during it, which spoilt the hearing.

**Showing it** took four tries in the simulator, with hops of 1.2 ms:

| Beside a stream of `semget` or `SEM_INFO` | Hops for `IPC_RMID`, or for `SETVAL` or `SETALL` |
|---|---|
| ten processes read a held semaphore in a loop | 12 to 13 |
| the same, with a second holder that only the control must ask | 12 to 18 |
| a new reader every half hop, whether or not the last has its answer | 12 to 19 |
| the same, but they read a semaphore that nobody holds | over 4,000, in 40 runs of 40 |
| that, after the fix | 18 |

A read of a held semaphore needs a hearing of its own. That takes three hops and a summons two, so the control won the race. A read that needs no
witness runs at once.

**Fix.** A call that bars others in a hearing keeps that priority in a summons: it joins the line at the place of its first arrival. So nothing
that came after it runs until it has its answer, and its hearing stays good.

Not tried: having a hearing bar look-ups. Listings would need the same, and both would then wait for a slow holder.

**Tests.** The scenarios `removal-passes-look-ups` and `setall-passes-listings`.
