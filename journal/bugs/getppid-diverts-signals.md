# A thread that polled `getppid` lost its signals to other threads

Found by the model tester `b5-clients`, in [an earlier fix](orphan-never-learns.md): 20% of a process's signals, with a poll every 0.2 ms. It was never released.

**Cause.** A first program's `getppid` blocked all signals while it asked the tracer.

**Fix.** It blocks none, and asks again if a handler has interrupted it. `test_a_first_thread_that_polls_getppid_gets_the_signals` shows it. The fix costs nothing.
