# The pages of a segment whose record was lost were never freed

Found in 0.4.0 by the model tester `operator`. After `accept-loss` and `ipcrm --all`, no object was listed and 438 of 500 MB
stayed in use.

**Cause.** Only a segment's home frees its pages, and the home had begun again empty.

**Fix.** A segment's storage id holds its home's shard and birth, so the orphans are known by their ids alone. One agent asks
every node which of them it has attached, asks the page shards which they hold, and frees the rest. It looks every 3 s until none
is left.

**Test.** `test_lost_pages_stay_listed_until_cleared_and_orphans_are_freed_once_detached` in tests/cli/test_recovery.py.

**Cost.** Only after a loss: one question to every node and page shard for each look.

**Set aside.** Freeing them all at the rebirth would be simpler, but programs that have such a segment attached still use it, and
would read zeros.

**The tester's script** stops in its set-up in one run of five, which is no fault of Keyspan's. It needs a shard on nodes 4 and 5, and six nodes form only 12 of their 15 pairs, by design. That pair was missing in 5 clusters of 25.
