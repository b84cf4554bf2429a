# A process that was given up for dead survived, and repeated its store

**Found by** the model tester `b5-core`. While an agent paused for 0.35 s, workers at a hot page got SIGINT and then SIGTERM. Their SIGINT handler ignored SIGTERM. All ended normally, and half of their counters were too high.

**Cause.** [The fix for SIGTERM at a hot page](hot-page-holds-sigterm.md) took a pending fatal signal for certain death, and threw the shard's answer away. But a handler can run first and disarm that signal. The kernel also spares a pid namespace's first process.

**Fix.** The agent gives a thread up only after blocking all its other signals, so it does die, and of the signal that was sent. Linux does the same when a fatal signal comes before a pending handler has run. A namespace's first process is never given up.

**Test.** `test_no_handler_saves_a_process_that_was_given_up_for_dead` in `memory.pinned`.

**Cost.** None.
