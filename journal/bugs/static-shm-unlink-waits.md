# A static program's `shm_unlink` of an absent name waited for the cluster

Found by the model tester `b4-clients`, in [an earlier fix](static-rm-leaves-semaphore.md). It was never released. The call hung while two other nodes were cut off, and gave EIO while shards were lost.

**Cause.** Any traced `unlink` of a missing file in `/dev/shm` was taken for musl's `sem_unlink`, whose semaphore can be on another node. But a static program's semaphores are its machine's own.

**Fix.** Only a program with a loader is taken so.

**Test.** `test_a_static_programs_shm_unlink_of_an_absent_name_asks_no_agent`.

**A wrong guess.** The tester's case had begun to pass, and the bug was thought fixed by other changes. The new test, which pauses the agent, showed that the call still waited.

**Cost.** None. Removing a missing `sem.*` file still asks the cluster, as a static `rm` must.
