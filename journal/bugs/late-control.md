# A creation, removal, setting or last pid took effect after its process's death was seen

Summonses [have been deleted](../decisions/three-hops.md), since the kernel now holds each caller.

**Found by** us, as what [late-semop](late-semop.md) left.

**Cause.** Creations, `IPC_SET` and `IPC_RMID` were never summoned, and segments and keys had no line. Posts were taken to commute, which they do in all but the last pid.

**Fix.** They are changes like any other, on all three kinds of object, and so are `SHM_LOCK`, `SHM_UNLOCK` and `sem_unlink`. Nothing passes one in line, or a busy queue's receives would have it summoned for ever. An agent's own removal has no thread, and is not summoned.

A look-up is noted at its key's object. All of a shard's keys that have none share one line, where a creation is summoned if another node has looked, created or removed since. A creator that dies while it asks the census still comes home, to give up its key. Gets that rode with a withdrawn one are sent again.

Listings and `*_INFO` counts are noted too, but they cannot stand in line, and a stream of them would stop all changes. So the next one waits while a call that one has overtaken is summoned. A first version let a call ignore listings after three summonses, which left a hole.

A late post's pid cannot be put right afterwards. The other post may have begun after the death, or have returned before the dead call began, and the two cases need different pids. So every `semop` that succeeds is a change.

**Tests.** `LateCall.*` in unit.sysv, and the `*_on_its_way_*` cases of `tests/clients/test_ends.py`.

**Cost.** Two hops for such a call if it follows another node's. [The barriers](late-undo-op-serves-later-sleeper.md) pay that for the last pid.

**What is left.** Nothing. `shmat` was left out at first: see [late-shmat](late-shmat.md).
