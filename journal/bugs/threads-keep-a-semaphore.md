# A process's threads kept a POSIX semaphore from other nodes

Found by the model tester `b4-late`, in [an earlier fix](free-mutex-caught-held.md). It was never released. Four threads on each of two nodes shared a semaphore, and a node had no turn for 12 to 19 s.

**Cause.** That fix took a word at 0 for a free lock, and watched it 32 times less often. A held semaphore is at 0.

**Fix.** A word counts as free only if the other half of its aligned 8 bytes is 0 too. glibc counts a semaphore's waiters there. The tester's longest gap is now 1.6 s, and the healthy mutex of that fix is as fast as before.

**Test.** `test_a_semaphore_reaches_sleepers_past_a_processs_threads` in `memory.turns` takes 5 s, and over 60 s before this and [the longer pauses](sleeper-starves.md#the-pause-was-too-short). With those alone it took 40 s.

**Cost.** A healthy lock that is free at 0, with other data in the next four bytes, is watched as often as before that fix.
