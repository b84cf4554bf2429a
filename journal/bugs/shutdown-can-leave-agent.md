# A shutdown beside a suspected node left an agent running

**Found by** a full run of the tests. This bug is open, and its cause has not been found.

**How it showed.** fe3cf81b made a shutdown tell suspected nodes too. Its test failed 5 of 5 times before that, and then passed eight times. In the ninth run, an agent was still alive after 60 s. We do not know which.

**Test.** `test_a_shutdown_reaches_a_suspect_that_no_council_is_left_to_clear` is unchanged, but is now expected to fail at times.
