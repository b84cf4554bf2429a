# A process that took a lock again with no fault kept it from other nodes

This is `threads-keep-a-mutex` and `spin-lock-on-a-moving-page`, which two earlier fixes left: for [sleepers](sleeper-starves.md) and for [spinners](spin-livelock.md).

**How it showed.** One node had every turn at a mutex that a process's threads passed among themselves, or at a spin lock that its holder took again at once.

**Cause.** The unlock faults, but the next lock goes through the same page table, microseconds or two instructions later. So every recall found the lock held.

**Fix.** The agent remembers the words at which each thread has faulted to write. One on a recalled page that has had the same value at each return for 50 ms may be a lock. Now and then the agent sets a processor's watchpoint on such a word, wakes the thread,
and reads the word for up to 1 ms. The watchpoint keeps the thread in the kernel for 50 µs after its store, which is enough to protect the page. The node's write faults on it then wait 2 ms, so other nodes find the lock free.
Some pauses last 8 or 32 ms, for slow links. It takes no tracing and no signal, and a miss only costs time.

**Tests.** In `memory.turns`, `test_a_mutex_reaches_sleepers_past_a_processs_threads` and `test_a_spin_lock_reaches_spinners_though_its_page_moves`. Twenty crossings take 6 to 11 s and 2 to 3 s.

**Cost.** Up to 4% of the agent's time, and of such a page's, while nodes contend for it. The agent now calls `perf_event_open`.

**What is left.** The agent needs a watchpoint to catch a spin lock, but [no longer a second core](one-thread-keeps-a-mutex.md#on-one-core). And a thread can push its lock out of the agent's 16 words, if in each turn it faults at a dozen places elsewhere and then stores beside the lock before it unlocks.

| Idea | Why not |
|---|---|
| Watch only the word of the present fault | A turn can end with a store to the lock's page, and then the unlock does not fault. |
| Forget the oldest words first | A ring beside the lock pushed it out. |
| Make the thread's store for it | Only tracing could keep it from storing again, and that is [unsafe with threads](exec-deadlock.md). |
