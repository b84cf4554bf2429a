# A dynamic program's inline calls gave EINTR again and again

Found by the model tester `clients2`. With a timer whose handler lacks SA_RESTART, an inline `read` of a file failed some ten times a second. A signal can end a call's wait in
the seccomp filter. The tracer repairs that, but it did not attach for calls that do not concern it.

It now attaches at such a call if the process handles any signal but those of faults. Attaching always would take LeakSanitizer and debuggers from programs that need no repair.

The case `inline` of `clients.signals` shows it. Such programs are now traced, and the others cost a read in `/proc` for each reported call. The first call can still give EINTR.

## Still open: first-inline-call-eintr

Linux lets a signal end the filter's wait until the tracer has received the call, and no flag changes that. So the thread must be traced before its first such call. Each way was ruled out by reasoning, and [a trial](first-inline-call-eintr.md) bore out the first two:

| Way | Why not |
|---|---|
| Trace each executable that has such an instruction | Those with a static sanitizer have one, and would lose LeakSanitizer and debuggers. |
| Ask the tracer when a handler without SA_RESTART is set | That is an unknown system call inside `sigaction`, for which a program's own seccomp filter may kill it. |
| Let the handler's [guard](handler-runs-inside-call.md) restart the call | EINTR has replaced the call's number by then, and a call that really slept looks the same. |
