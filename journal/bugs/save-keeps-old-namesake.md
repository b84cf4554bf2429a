# A saving shutdown kept a removed space in place of its namesake

A model tester found this in 0.6.0. The restore gave the earlier run's message.

- **Cause:** The command remembered saved spaces by name.
- **Fix:** No space is removed or made during a saving shutdown.
- **Test:** `test_a_shutdown_saves_all_that_was_confirmed_while_jobs_begin_and_end`.
