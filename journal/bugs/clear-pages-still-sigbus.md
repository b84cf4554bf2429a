# Cleared pages went on giving SIGBUS for minutes

Found in 0.4.0 by the model tester `operator`. A process had survived touching 64 MB of lost pages. After `recover clear-pages`
had reported success, it got them back at 640 pages a second.

**Cause.** A lost page is poisoned in the process that touched it, and only a page can replace poison. A background sweep fetched
64 pages every 100 ms, and the clearing did not wait for it.

**Fix.** `pager/faults/revival.cpp` goes over all of a segment's poison, 256 pages at a time. The clearing asks every node for such a
pass, and returns when they have all made it. The sweep is now only a probe: one page that comes back, as after a hand-back,
starts a pass too.

**Test.** `test_lost_pages_stay_listed_until_cleared_and_orphans_are_freed_once_detached` in tests/cli/test_recovery.py.

**Cost.** `clear-pages` takes as long as the survivors need to fetch the pages that they had touched. A node that is suspected
just then catches up by its probe.
