# A worker that retakes a mutex at once keeps it from other nodes

The model tester `b5-core` found it, as the rest of [threads-keep-a-mutex](threads-keep-a-mutex.md). One worker thread on each of two nodes locks, sleeps 200 µs and unlocks in a loop. A `pthread_mutex_lock` took 20 to 33 s, where the kernel's longest took 0.5 s. A spin lock in the same loop passes.

**Open.** The cause was not found, and nothing was built.

**Test.** `test_a_mutex_that_a_worker_takes_again_at_once_reaches_another_node` in `memory.turns`, an expected failure. It is not strict, since chance can pass the lock.
