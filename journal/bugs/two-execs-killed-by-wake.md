# The wake signal killed a new program while the first thread was in an `exec` too

**The wake signal is deleted,** and this fix with it: see [held calls](../decisions/held-calls.md).

Found by the model tester `b4-late`, as the rest of [an earlier fix](failed-exec-unguards-other.md). If the first thread kept making execs that failed, 5% of a second thread's new programs died of signal 33.

**Cause.** The answer to the first thread's own announcement was always signalled, even while another thread's exec could take over its id.

**Fix.** One rule: the first thread gets no wake signal while a later thread's exec is announced. The case `first` of `test_an_exec_that_fails_leaves_another_threads_guarded` shows it.

**Cost.** If that later exec fails, the first thread's own can be held up for a second, as its other calls already could.
