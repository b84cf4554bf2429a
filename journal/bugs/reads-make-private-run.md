# Turns that only read counted towards a private run

Found [by a fault test](private-run-under-a-lock.md), whose audit was then eased to allow it. A crash lost released pages under a lock, which were not being rewritten.

**Cause.** A forecast maps a lock's pages for writing, and every mapped page counted as written.

**Fix.** A save compares each counted page's checksum with that of its last save. An unchanged page starts its count again. So three releases must have saved changes, and the fourth is the first that may skip the run. Any use by another node starts the count again too.

**Test.** `LazyRelease.CountsNoStepThatChangedNothing` and `CountsNoTurnThatOnlyReadsUnderALock`.
The fault test's audit is as it was before `count_turn`, and excuses no page that was unlocked. Taking a lock now [breaks the row](lazy-run-not-in-a-row.md), as `ALocksPagesAreSavedAtEveryUnlock` shows.

**Cost.** A checksum for each page of a lazy segment that a release saves, 8 bytes to keep it, and more saves before a run is private: 1,764 for 300 pages in the simulator, from about 1,160. None was timed.
