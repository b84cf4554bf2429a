# A clean-up by pattern misses a dead machine's named semaphore

**Found by** a model tester.

**How it showed.** A machine died holding a named semaphore. `rm -f /dev/shm/sem.suite_*` succeeded on every other node, yet the restarted job found the lock held.

**Cause.** Only a node that has opened a name has its link in `/dev/shm`.

**Fix.** Only a message, so this stays a known issue. A node's first `sem_open` says which file to remove if the value is 0, nobody else has it open, and its maker's node has left.

**Test.** Two in `clients.named_semaphores`. The one that lists `/dev/shm` is expected to fail.

**Cost.** One more call for a node's first open of a semaphore at 0.

**What a fix needs.** The cluster keeps only a hash of each name. It would have to keep the names, and make or remove a link on every node before `sem_open` or `sem_unlink` returns.

**Verdict.** A fix is possible, and was not attempted. Each home could keep the name beside the first value, and a listing of `/dev/shm` could first ask every shard and make the missing links. The segment's page cannot hold the name, since a dead holder may have taken that page with it.
