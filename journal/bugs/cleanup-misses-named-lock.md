# A clean-up by pattern misses a dead machine's named semaphore

**Found by** a model tester.

**How it showed.** A machine died holding a named semaphore. `rm -f /dev/shm/sem.suite_*` succeeded on every other node, yet the restarted job found the lock held.

**Cause.** Only a node that has opened a name has its link in `/dev/shm`.

**Fix.** A home keeps each semaphore's name, and so does a snapshot. Before `opendir`, `fdopendir` or `glob` lists `/dev/shm`, the shim asks every shard for the user's semaphores, and makes the missing links. Root gets all, and gives each link to its owner.
The segment's page could not hold the name, since a dead holder may have taken that page with it.

A node's first `sem_open` also says which file to remove if the value is 0, nobody else has it open, and its maker's node has left.

**Tests.** Four in `clients.named_semaphores`, from `test_a_clean_up_by_pattern_frees_a_semaphore_that_a_dead_machine_left_held` on.

**Cost.** Two `stat` calls for each folder that a program opens. A listing of `/dev/shm` takes a round of all object shards for each 256 names, and a call for each name, so it waits through a fault as `ipcs` does.
At first such a link [outlasted a `sem_unlink` on another node](listing-blocks-semaphore-name.md).

**Rejected.** Adding the names in `readdir` leaves no links behind, but `ls -l` and `du` would then fail on them.

**What is left** is `cleanup-misses-named-lock`. A static program's listing would need a stop in the tracer at every `getdents64`, which was not built. A program's own seccomp filter might kill it for the shim's calls. `scandir` and its like also pass the listing by.
