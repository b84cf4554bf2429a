# The test of `getppid` and signals raced its own thread

**Found by** CI, once: `test_a_first_thread_that_polls_getppid_gets_the_signals` gave status 1.

**Cause.** The test was wrong. It allowed one signal to reach the second thread, while the first still had signals blocked in `pthread_create`. But a first thread that is preempted there misses all 100. Six runs at a time on three cores failed 142 times of 600 on the bare kernel, and 36 of 600 under Keyspan. Every failure that was printed had its signals sent before the first poll.

**Fix.** The sender waits for the first poll, and no signal may reach it, which is stricter. That passed 1,000 runs of 1,000 on each. It still fails if `getppid` blocks signals, as in [the bug that it guards against](getppid-diverts-signals.md). The product did not change.

**Wrong guess.** That `kill` blocked and unblocked signals in the sender, and so took its own.
