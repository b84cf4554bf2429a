# Escorts leaked timers until their agent crashed

**Found by** the model tester `t-loops`, by reading. It was never released.

**How it showed.** After each burst of visits by a program with threads, `/proc/PID/timers` of its agent had up to one more entry for each core. With `RLIMIT_SIGPENDING` lowered, the agent failed a check in the second burst, and its node was expelled.

**Cause.** `os::seize_promptly` makes a timer for each thread that calls it, and never deleted that, since its callers had lasted as long as their process. An [escort](../decisions/escorts.md) ends after an idle second. Each timer counts as one of root's pending signals.

**Fix.** The timer ends with its thread.

**Test.** `Seize.AThreadThatEndsLeavesNoTimer` in `unit.os`.
