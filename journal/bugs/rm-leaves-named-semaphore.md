# Removing a named semaphore's file left the semaphore

Found by the model tester `t-clients`. `rm /dev/shm/sem.NAME` succeeded, and the next `sem_open` with O_CREAT got the old value.

**Cause.** It removed only [the link](../decisions/named-semaphores.md) that stands in the file's place.

**Fix.** `unlink`, `unlinkat` and `remove` of such a path now unlink the semaphore, also on a node that has no link. That made
[a bad pointer crash](unlink-bad-pointer-crashes.md).

**Test.** `test_removing_a_semaphores_file_unlinks_it`.

**Cost.** Each removal scans its path. One of a file named `sem.*` takes three system calls more, and round trips if it is in `/dev/shm`.

**Left.** An `rm` outside Keyspan still removes only the link, as [a static one did](static-rm-leaves-semaphore.md). A pattern finds only this node's links, and `chmod` and `test -e` find no file behind one.

Our first version looked after the removal. The model tester `b-clients` showed that removing a machine's own semaphore then unlinked the cluster's of that name, and that a musl
semaphore kept its claim. `test_removing_a_machines_own_file_frees_only_that` shows both.
The second made a `stat` of every path, which a sandbox may forbid and NFS pays for. Now only the path's text decides (`test_another_files_removal_makes_no_other_call`). So a musl semaphore must be named by its whole path.

## An `rm` outside Keyspan is now loud
Unlinking the semaphore then was rejected. One node's epilog, or logind's `RemoveIPC`, would split a lock that the rest of a job still uses. Having the agent watch `/dev/shm` was rejected too, since it cannot tell who removed a link, and users do not read its log.

A [memo](../decisions/one-key-for-one-path.md) records the semaphore for which a machine last made the link. An opener that has to make it again for the same one says that the value was kept
(`test_a_removal_from_outside_earns_the_next_opener_a_message`). Each new link costs two round trips more.
