# `timeout` still signals twice if the first thread blocks SIGTERM

A model tester found this gap in [the fix for `timeout`](timeout-signals-twice.md). It is open, and 0.6.0 has it too.

**How it shows.** Another thread's handler runs twice, and once on Linux.

**Cause, by reading.** The signal counts as caught only if the first thread does not block it, so the first `kill` still waits. Judging by the handler alone is untried. That row's test covers only spread workers.
