# A record lock on a forwarded file is not the worker's own

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). A record lock on one is refused with ENOLCK and a line; see `spread.refusals`. The rest of this page is about 0.7.0.

**Found by** reading.

**Cause.** The stand-in [locks an open file for each process](spread-locks-and-copies.md#locks), while a lock by the path is the worker's, in its own kernel.

**What failed.** We had the stand-in take the worker's locks as its own, since it has the worker's pid. `F_GETLK` then named the worker. But the stand-in closes descriptors for the worker's children too, and each close silently ended the worker's lock. `test_a_workers_record_lock_outlasts_its_childs_close` guards that. The conflict with a lock by the path remained.

**Verdict.** A thread of the stand-in's with its own table of descriptors should bring the pid safely, and was not built. No holder at the origin can end the conflict, since Linux merges only the locks of one table. The worker's locks by the path would have to be forwarded too, and each `close` of any file held, to release them.

**Test.** `test_a_workers_record_lock_on_its_log_is_its_own` in `spread.files` is expected to fail.

**Cost.** None.
