# Calls on a removed id kept a creation from ever running

Summonses [have been deleted](../decisions/three-hops.md), since the kernel now holds each caller.

**Found by** the model testers `t3-core` and `b3-calls`, with no fault. Workers polled a removed queue, and its `msgget(IPC_CREAT)` hung until they stopped, as did `ipcs`. It came with [our own fix](late-control.md).

**Cause.** A call that finds no object is one that a late creation must not follow. It was noted as such, but never waited, so each one had the creation summoned again.

**Fix.** It stands in line behind the creation, as a look-up of a missing key does. Whatever is noted must wait or be finite, and one more call broke that rule: an `IPC_RMID` that was refused, or repeated on a segment that is still attached. Only a real removal is noted now.

**Tests.** `LateCall.ACreationOutlastsAStreamOfCallsThatFindOrRemoveNothing`, and `LateCall.ACallThatFindsNothingIsWithdrawnFromBehindACreation`.

**Cost.** EINVAL can wait a round trip for a creation in the same shard.
