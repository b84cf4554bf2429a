# A sibling took the alarm, and the sleeper slept on

Found by a model tester. The sibling only called `pthread_create`.

**Cause.** The call restarted unless its own thread ran the handler.

**Fix.** A sleep that was ended for a handler gives EINTR outright. The sibling can still take the signal before the agent looks, and a message call then restarts, as it can on Linux.

**Test.** `test_a_signal_ends_a_sleep_though_a_sibling_runs_its_handler`.

**Cost.** None.
