# A dynamic program's first inline system call can give EINTR

Left by [an earlier fix](inline-calls-keep-eintr.md). Under a fast timer whose handler lacks SA_RESTART, most programs' first inline `read` of a file fails. **Open.**

**Cause.** Linux lets a signal end the filter's wait until the tracer has received the call. Only a tracer that is already attached can put that right.

**Attempt, undone.** Before a program set its first such handler, the shim had the tracer inspect the executable, and attach if it had an instruction whose call the filter might report. The case then passed for executables, though not for libraries or generated code.
We had guessed that tracing a few more programs cost only time: of 583 Debian executables, it caught one. The model tester `b6-shim` showed four harms within half an hour, mostly in programs whose instruction never ran.

| Find | What happened |
|---|---|
| `unused-inline-delays-time-out` | A child's exit made `epoll_wait(2000)` last 3.8 s, with no fault. A traced dynamic program counts such a time-out from its first interruption. |
| `stress-ng-now-traced` | Its `ptrace` got EPERM, and a stream of signals cut its rounds from 150,000 to 20. Node.js waited 160 ms at its first `sigaction`. |
| `brief-handler-breaks-lsan` | LeakSanitizer failed after a handler that was set only for a moment. |
| `sigaction-question-trips-filter` | A seccomp filter that checked the arguments of `rt_sigaction` killed the program. Sparing programs that set a filter left those that inherit one, as `b6-ops` showed (`inherited-filter-trips-question`). |

Those came every time, where the bug needs a signal in the moment of one call. `test_a_handler_and_an_unused_inline_call_leave_a_program_untraced` and `test_a_filter_may_allow_handlers_for_one_signal_alone` fail with the attempt.
One of the attempt's own tests could not fail, since `TracerPid` is always 0 inside a node.

A handler's [guard](handler-runs-inside-call.md) cannot restart the call: EINTR has replaced its number by then, and a call that really slept looks the same.

**Test.** `test_a_first_inline_call_that_cannot_sleep_gives_no_eintr` is expected to fail.
