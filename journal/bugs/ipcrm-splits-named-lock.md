# ipcrm -a unlinked named semaphores

Found by the model tester `user`. A clean-up script ran `ipcrm -a`, and a held POSIX semaphore got a second holder. The semaphore
was an ordinary segment, so `ipcrm` listed and removed it.

Such a segment now has a bit in its mode, and `SHM_STAT` passes over it, so no listing has it, as on Linux. Refusing `IPC_RMID`
instead would have made `ipcrm -a` fail where it succeeds on Linux.

`test_removing_all_segments_leaves_a_semaphore_alone` in `clients.named_semaphores` shows it.

The cost is that `ipcs` no longer shows a leaked semaphore, though `ipcs -u` counts it. Its name is a link in `/dev/shm` on each node that
opened it. `sem_unlink` or the removal of its key space frees it.
