# A hung writer kept every job paused

A model tester found this in 0.6.0. A saving shutdown had not ended after 70 s.

- **Cause:** It waited for 24 hours.
- **Fix:** When no part has grown for 15 s, the command fetches the rest itself.
- **Test:** `test_the_pages_of_a_writer_that_hangs_come_through_the_command`.
