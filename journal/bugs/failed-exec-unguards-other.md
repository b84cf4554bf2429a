# One thread's failed `exec` let the wake signal kill another's new program

**The wake signal is deleted,** and this fix with it: see [held calls](../decisions/held-calls.md).

Found by the model tester `b5-clients`. In a tight race of two execs beside a first thread in a call, 4 to 18% of the new programs died of signal 33.

**Cause.** The agent kept one flag for a process's [announced execs](exec-killed-by-wake.md), which the failure cleared.

**Fix.** It keeps one for each thread, at no cost. `test_an_exec_that_fails_leaves_another_threads_guarded` shows it. That needs four racers at once: one alone met the race about once in 300 execs.

The test's program once aborted under load. Linux refuses a new thread with EAGAIN while another is in an exec, and a variant aborted for that on the bare kernel. So the program now tries again.
The cause of that one abort was not recorded, and 54,000 more rounds did not repeat it.
