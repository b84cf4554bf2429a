# A snapshot of a full cluster did not fit the same cluster

This bug is open. **Found by** reading [the fix that grants quotas first](saved-quotas-do-not-restore.md), and then trying it.

**How it showed.** On four agents of 300 MB, one space had a quota of 100 MB. Another, with none, filled a queue until `msgsnd` failed, at 64 MB. After a saving shutdown, the restore said that the cluster had too little memory.
The order is not the cause: with no quota at all, the queue reached 111 MB, and did not fit either. And with the queue restored first, only 88.6 MB could be kept for the quota. A queue of 60 MB beside a quota of 90 MB came back, and so did two cases in which the queue's own space had a quota.

**Likely cause,** from reading only. A restore obeys the same rationing as a job. That follows a reading of memory, so a job can get a little past it, and the restored queue may live on nodes with less room.

**Not tried.** A restore could use the room that is kept for a repair. That changes what quotas can rely on, so it needs more testing than there was time for.

**Meanwhile.** The snapshot is whole. `--memory none` restored the first case, without its quota. The second needs more memory.

**Test.** `test_a_queue_that_took_all_the_room_beside_a_quota_is_restored` is expected to fail.
