# `timeout` ran a handler twice

**Found by** a model tester. A handler that restored the default action died before its checkpoint, in 20 runs of 20.

**Cause.** `timeout` signals its child and then its group, and on Linux the two nearly always merge. Here the first `kill` then waited for the agent, in case the signal had ended a sleeper.

**Fix.** `kill` first asks the agent whether the process catches the signal, and if so returns straight after sending it. If the handler is removed between the two steps, the signal acts as one from outside Keyspan.

**Test.** `test_the_two_signals_of_timeout_merge`.

A model tester then found the same if the first thread blocks the signal (`timeout-twice-with-signal-thread`), which had counted as not catching it. A caught signal halts nobody, whoever blocks it, so masks no longer count. The test is `test_the_two_signals_of_timeout_merge_though_the_first_thread_blocks_them`.

**Cost.** One more request to the agent for a SIGTERM or its like that is not caught.

**What is left.** Once a node has had a spread worker, `kill` waits until stand-ins have passed the signal on, or later input could overtake it. Merging would need the stand-in to delay the first signal.
