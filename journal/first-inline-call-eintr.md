# A dynamic program's first inline system call could give EINTR

Left by [an earlier fix](inline-calls-keep-eintr.md). Under a fast timer whose handler lacks SA_RESTART, most programs' first inline `read` of a file failed.

**Cause.** Linux lets a signal end the filter's wait until the tracer has received the call. Only a tracer that is already attached can put that right.

**Fix.** Before a program sets its first such handler, the shim has the tracer inspect the executable, and attach if it has an instruction whose call the filter may report.
That had been ruled out, since a program's own filter may kill it for an unknown call. But the question can be an `rt_sigaction`, with a size that the kernel would refuse.

**Test.** `test_an_inline_call_that_cannot_sleep_gives_no_eintr` in `clients.signals`.

**Cost.** Once for each program that sets such a handler: 0.3 to 1 ms, and up to 8 ms for a job's first look at a large executable, on a busy machine. A program with such an instruction is traced even if it never
runs it. Of 583 Debian executables that was only `stress-ng`. Every `rt_sigaction` now runs the filter, which was not timed.

## Still open: first-inline-call-eintr

The first call can still fail if it is an inline System V call, `kill` or `getppid` in a library, if generated code makes it, if an inline instruction set the handler, or [under the program's own filter](sigaction-question-trips-filter.md).
Inspecting libraries too would read all their code whenever a program sets a handler. `test_a_librarys_first_inline_call_that_cannot_sleep_gives_no_eintr` is expected to fail.

A handler's [guard](handler-runs-inside-call.md) cannot restart the call: EINTR has replaced its number by then, and a call that really slept looks the same.
