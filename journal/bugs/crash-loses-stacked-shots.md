# A crash in mid-update made other nodes' finished work unrecoverable

**Found by** a model that tried Keyspan as a new site would.

**How it showed.** Three nodes each added a shot to an image and released it. A fourth crashed halfway through adding its own. The pages that it had reached gave SIGBUS, and the only remedy, `clear-pages`, zeroed the three finished shots too.

**Cause.** An expulsion only marks the writer's loan as lost. The shard still has the page as it was last saved, but nothing could read it.

**Fix.** `recover restore-pages` ends the lost loans and keeps the saved contents. `dump --saved` reads them and changes nothing. SIGBUS stays, since the latest bytes are gone and somebody may have seen them.

| Choice | Verdict |
|---|---|
| Serve the saved copy at once | It can be stale, which P4 forbids. |
| Map the saved copy for `dump` alone | A node's processes share one memfd, so the others would read it too. The copy travels in a file of its own, and the cache never holds it. |
| Have `dump --saved` ask for lost pages before it reads | Just after a crash they are not lost yet, so it would write zeros. It asks when a read fails, which also lets a node that is only cut off bring the latest bytes back. |
| List pages from `keyspan top`'s report | That is cut at 1,000 ranges, and after a restore nobody could learn the rest. The answer to a recovery has every range that a writer lost. Only the list of a lost shard's pages is cut, with a count. |

A restored page is not a checkpoint. Quiet pages are saved in the middle of an update, so the commands say that the pages "may not match the rest". A restore [now refuses](../decisions/exact-restores.md) where no kill could have left its result.

**Tests.** `test_saved_copies_of_lost_pages_are_served_only_when_asked_for` in `memory.lost_pages`, and `PageLoss.Restoring*` in `unit.pages`.
