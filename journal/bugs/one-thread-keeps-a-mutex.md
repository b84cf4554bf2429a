# A worker that retook a mutex at once kept it from other nodes

The model tester `b5-core` found it, as the rest of [threads-keep-a-mutex](threads-keep-a-mutex.md). One worker thread on each of two nodes locks, sleeps 200 µs and unlocks in a loop. A `pthread_mutex_lock` took 20 to 33 s, where the kernel's longest took 0.5 s.

**Cause.** glibc's unlock clears the owner's id before the lock's word, so that is where the thread faults. The agent watched that word, and paused the page with the lock still held.

**Fix.** If the word holds the thread's own id, the agent watches the one 8 bytes before it. In the tester's program the longest wait was then 0.7 s in 8 s.

**Test.** `test_a_mutex_that_a_worker_takes_again_at_once_reaches_another_node` in `memory.turns`. It takes 3 to 5 s, and over 60 s without the fix.

## On one core
The agent read the word in a loop, so a thread on the same core never ran during a watch, and even a spin lock stayed. After a miss the agent now changes between that loop and sleeps of 30 µs. Such a sleep ends while the watchpoint keeps the thread in the kernel,
and the agent's priority lets it run first. The one-core case of `test_a_spin_lock_reaches_spinners_though_its_page_moves` takes 3 s, and over 120 s without that.

**Cost.** None was measured.
