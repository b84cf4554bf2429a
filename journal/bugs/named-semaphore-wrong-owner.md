# A named semaphore got the owner of a creator that had lost

**Found by** our own reading. The README's line gave no cause, so this is the one that we could find.

**Cause.** Creation had two races. One creator made the segment, with its owner and mode. Another could be the first to fill it, and was then told that it had created the semaphore.

**Fix.** The segment's maker always wins. The home keeps its first value, and any other creator that finds the segment empty fills in that value, so a killed maker still leaves nothing half made.

**Test.** `test_the_winner_of_a_race_to_create_owns_the_semaphore`.

**Cost.** One more call for a creator that loses closely.

## A semaphore that was left half made
A snapshot did not keep the first value. If one caught a segment empty, the next creator after a restore filled in its own, under the old owner. And an opener without `O_CREAT` never filled it in, so after a maker's death the name gave both ENOENT and EEXIST.

A snapshot now has a NamedSemaphore record, and every opener fills the segment. `test_a_semaphore_whose_page_a_snapshot_caught_empty_has_its_makers_value` shows both. A snapshot of 0.6.0 has no such record, and behaves as it did.
