# The watch for busy locks slowed down healthy ones

**Found by** the model tester `b5-core`. It was never released, and cost only speed. With one process on each of 16 nodes, a turn at a lightly used mutex took 9 times as long as before [the watch](threads-keep-a-mutex.md).

**Cause.** A healthy lock is free at each return of its page, so its word looks stuck too. The watch then caught the lock being taken, and paused its holder. Each node spends 4% of the time on that, and the shares add up.

**Fix.** A word that stands at 0 is watched 32 times less often. It cannot be left out, since glibc's spin lock is held at 0.

**Test.** None, since only times tell. In one run of the tester's program on 16 nodes the lock was held for 1.1% of the time, against 13.8%, and 0.1% with no watch.

**Cost.** A `pthread_spinlock_t` that its holder takes again at once, on a page that moves, reaches other nodes less often: twenty crossings took 25 s, against 5 s.

**What is left.** A healthy lock that is free at another value, as that spin lock is, is still slowed, and so is any on hundreds of nodes.
