# A waiting thread's signals are late beside a busy first thread that blocks them all

The shim no longer maps a page or holds signals back for each futex wait. Waits now use [a lasting view](futex-wait-loses-page.md#a-lasting-view), and the kernel deals with their signals.

Found by the model tester `b4-clients`, as the rest of [full-mask-delays-signals](full-mask-delays-signals.md). A static program's worker, waiting on a segment, got 2 ticks of 20.

**Cause.** The first thread has blocked every signal by a raw system call, as the shim does. Only `/proc/self/syscall` tells the two apart, and it shows neither a running thread nor a process that has called `setuid`.
So the worker waits half a second for the first thread to take each signal.

**Fixed** by that change. Before it, a worker that did not wait would [take the first thread's signals](futex-wait-takes-others-eintr.md).

**Test.** `test_nor_if_that_thread_computes` in `clients.word_waits`. Counting ticks in a second depended on the host's speed, so it counts how often the worker sleeps in one wait. That is about 2,008 times with the bug, and the test allows 99.
