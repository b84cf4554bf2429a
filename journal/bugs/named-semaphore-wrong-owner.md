# A named semaphore got the owner of a creator that had lost

**Found by** our own reading. The README's line gave no cause, so this is the one that we could find.

**Cause.** Creation had two races. One creator made the segment, with its owner and mode. Another could be the first to fill it, and was then told that it had created the semaphore.

**Fix.** The segment's maker always wins. The home keeps its first value, and any other creator that finds the segment empty fills in that value, so a killed maker still leaves nothing half made.
A snapshot does not keep the value. If one catches a segment empty, the next creator after a restore fills in its own, under the old owner.

**Test.** `test_the_winner_of_a_race_to_create_owns_the_semaphore`.

**Cost.** One more call for a creator that loses closely.
