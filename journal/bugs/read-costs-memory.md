# Reading unwritten pages used up the owner's memory for good

Found in 0.4.0 by the model tester `guards`. A user read one byte of each megabyte of another's sparse segment. The reader got
SIGBUS, and after it had gone, so did the owner's first write.

**Cause.** Each extent that had been read kept a record of 1.5 KB, charged to the creator, only so that `ipcs` could count its
pages as resident. When memory was short, a read that needed a new record was refused.

**Fix.** A record with no written page is not charged, a read is never refused, and the record goes with its last copy. So the
readers' caches bound these records. For `ipcs`, each shard keeps a bit mask for up to 64 such extents.

**Test.** `Rationing.ReadingIsFreeAndLeavesLittleBehind` in unit.pages.

**Cost.** Past about 64 GB of extents that were only read, `shm_rss` leaves such pages out once no node caches them.
