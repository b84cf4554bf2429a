# A second `shmdt` could unmap a named semaphore

**Found by** reading the code.

**How it showed.** `shmdt` of an address at which a named semaphore had since been opened returned 0, where Linux gives EINVAL.

**Cause.** To the shim, the semaphore's page is an attachment like any other.

**Fix.** `shmdt` refuses the page of an open named semaphore. Their list is read without a lock, since a handler may call `shmdt`.

**Test.** `shmdt_leaves_a_named_semaphore_alone` in `clients.odd_moments`.

**Cost.** `shmdt` walks that list.
