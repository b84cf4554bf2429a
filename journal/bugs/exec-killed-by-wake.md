# Keyspan's wake signal killed a program that a second thread had just executed

**The wake signal is deleted,** and this fix with it: see [held calls](../decisions/held-calls.md).

**Found by** the model tester `t3-clients`.

**How it showed.** One thread called `exec` while the first made the process's first System V call. The new program died of signal 33, with no message: 5% of such execs when static, 0.5% when dynamic.

**Cause.** An exec was announced only if the process had enrolled by that instant. The first thread enrolled just after, and slept in its call. The exec gave its id to the new program, and the agent sent that id the wake signal.

**Fix.** An exec by any thread but the first is always announced, which enrols the process. The first thread's own exec takes over no id. The shim and the tracer's visits now share one `announce_exec`.
Asking in the agent whether the memory has gone would leave a window between that look and the signal.

**A second race.** The new test then failed once, with SIGKILL and "this program has unmapped the memory that Keyspan put into it". That takes about 1 exec in 5,000 under load, on 20b88a1 too.
The tracer was starting a visit for the first thread as the exec replaced it, and its write went to the new program's memory. Now a failed write counts only if `ptrace` still finds the thread in its stop, which the kernel denies for a replaced one.
The test meets this race only now and then. Since the fix, 39,000 execs under load have lost none.

**Test.** `test_a_second_threads_exec_beside_a_first_call_gets_no_wake_signal` in `tests/clients/test_signals.py`. It fails on 20b88a1. The tester's case now loses 0 of 1,500 programs.

**Cost.** Such an exec in a process that has made no call now connects to the agent first. It was not timed.
