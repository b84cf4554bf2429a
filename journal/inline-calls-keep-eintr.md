# A dynamic program's inline calls gave EINTR again and again

Found by the model tester `clients2`. With a timer whose handler lacks SA_RESTART, an inline `read` of a file failed some ten times a second. A signal can end a call's wait in
the seccomp filter. The tracer repairs that, but it did not attach for calls that do not concern it.

It now attaches at such a call if the process handles any signal but those of faults. Attaching always would take LeakSanitizer and debuggers from programs that need no repair.

`test_an_inline_call_that_cannot_sleep_gives_no_eintr` shows it. Such programs are now traced, and the others cost a read in `/proc` for each reported call.

[A later fix](first-inline-call-eintr.md) covers an executable's first call too.
