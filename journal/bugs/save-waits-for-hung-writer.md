# A hung writer kept every job paused

A model tester found this in 0.6.0. A saving shutdown had not ended after 70 s.

- **Cause:** It waited for 24 hours.
- **Fix:** When no part has grown for 15 s, the command fetches the rest itself.
- **Test:** None in the repository yet; only the tester's script shows it.
