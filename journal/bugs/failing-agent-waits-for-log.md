# An agent whose stop failed did not end while its log hung

A model tester found this, with a full pipe as the log of a cut-off node.

- **Cause:** `main` wrote the error straight to standard error, after the log's thread and the watchdog had gone.
- **Fix:** An alarm ends the process after 3 s, with the same status. That covers an error at the start too. A broken invariant on the loop is left to the watchdog.
- **Test:** `test_an_agent_that_fails_ends_though_its_log_hangs`.
- **Cost:** Such a log misses the last line.
