# A removal, a setting or a last pid took effect after its process's death was seen

**Found by** us, as what [late-semop](late-semop.md) left.

**Cause.** `IPC_SET` and `IPC_RMID` were never summoned, and segments had no line. Posts were taken to commute, which they do in all but the last pid.

**Fix.** They are changes like any other, on all three kinds of object, and so are `SHM_LOCK`, `SHM_UNLOCK` and `sem_unlink`. Nothing passes one in line, or a busy queue's receives would have it summoned for ever. An agent's own removal has no thread, and is not summoned.

A late post's pid cannot be put right afterwards. The other post may have begun after the death, or have returned before the dead call began, and the two cases need different pids. So every `semop` that succeeds is a change.

**Tests.** `LateCall.*` in unit.sysv, and the `*_on_its_way_*` cases of `tests/clients/test_ends.py`.

**Cost.** Two hops for such a call if it follows another node's. [The barriers](late-undo-op-serves-later-sleeper.md) pay that for the last pid.
