# One voter's hung disk and another's crash froze the cluster

**Found by** the model tester `ops`, in 0.4.0.

**How it showed.** A voter's file system was frozen, and nothing noticed. When another voter crashed, no leader could commit, and every program froze until the disk answered.

**Cause.** A voter whose write failed went on from memory, but one whose write never ended waited for ever.

**Fix.** After a second, a voter goes on from memory and says so in its log, until a write ends in good time. Raft's safety never rested on the disk here, since a voter's id lasts one life.

**Test.** `Council.AHungDiskAndACrashDoNotStopTheCouncil`.

**Cost.** A failed write deletes the log, and a hung one cannot, so after a restart this voter has an old log. That matters only if most voters restart with one, and then the members' maps still make up for it.
