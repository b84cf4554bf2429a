# After `accept-loss`, pages gave SIGBUS and nothing was listed as lost

Found in 0.4.0 by the model tester `operator`. A new process got SIGBUS on a tenth of a segment, and `status` and `top` named
nothing to clear.

**Cause.** A page shard that is born again rightly refuses every older segment until that is cleared, since zeros would be a wrong
answer. But it has no record of those segments to list.

**Fix.** The shard reports when it was lost and which segments have been cleared. The agent lists the segments, and works out
which of their pages lie there. The manual now gives `clear-pages` as the second step. The message for a lost page names `keyspan
top`, which needs no root.

**Test.** `test_lost_pages_stay_listed_until_cleared_and_orphans_are_freed_once_detached` in tests/cli/test_recovery.py, and
`Report.CountsThePagesOfLostShardsAsAWalkWould` in unit.pages.

**Cost.** Once a page shard has been lost, `status` also asks the object shards for their segments.
