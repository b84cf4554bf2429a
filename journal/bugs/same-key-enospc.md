# ENOSPC came at the 257th object of one shard

**Found by** the model tester `clients`: create with a fixed key, attach, IPC_RMID, 257 times. `leads` found the same with
keys chosen to share a home (keys-fill-shard). Named semaphores also used up `shmmni`.

**Cause.** A key has one home, an id spelt its object's slot, and an id had room for 256 slots a shard.

**Fix.** Objects are kept by id, and the slot is only what `*_STAT` walks over. A shard's first 32 objects are in the slots
that their ids spell, and later ones get spare slots, up to 131,072, which is the highest `shmmni`. No id lies among the
spare slots' numbers, so `*_STAT` still takes either, and a walk meets each object once.
A named semaphore now counts against neither `shmmni` nor `shmall`, and SHM_INFO leaves it out, as on Linux.

**Tests.** `Registry.OneKeyCanMakeEverySegmentAndEachHasASlot`, `Registry.NamedSemaphoresCountAgainstNoLimit`.

**Cost.** A walk covers 1,024 slots for each object of the fullest shard, as before, but that shard can now be fuller:
900 segments of one key make it 900,000 calls. `/proc/sysvipc` and `keyspan ls` do not walk.

**Rejected on paper.** Putting the object in another shard than its key makes creation and removal two steps, with a
death possible between them.
