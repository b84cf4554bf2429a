# A snapshot had older settings than objects

A model tester found this in 0.6.0. A restore let in a guest who had been shut out.

- **Cause:** The space's record was read when the command began.
- **Fix:** A snapshot reads the settings and guests while every shard is still.
- **Test:** `test_a_snapshot_has_the_settings_and_guests_of_its_instant`.
- **Cost:** The pause has one more round trip.
