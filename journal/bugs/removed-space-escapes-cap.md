# A removed space's segments escaped the cap

A model tester found this in 0.6.0. A user with a cap of 64 MB held 360, by removing each space while its segment was attached.

- **Cause:** The cap summed only living spaces.
- **Fix:** The directory remembers a capped user's removed spaces. That user's next request for a quota has them counted first, and what is left of them counts against the cap.
- **Test:** `test_a_removed_spaces_attached_segment_counts_against_the_cap`.
- **Cost:** That request waits for the sweep and one count.
