# Three writes, far apart, made a private run

Found by the model tester `pages`. A worker wrote 256 KB three times, with 100 releases after each write. A crash after the last release lost the run.

**Cause.** The count of releases that found a page written only went up, though the guarantee speaks of releases in a row.

**Fix.** Each process remembers which pages its last release found written. A page that is not among them starts its count again.

**Test.** `LazyRelease.ThatFindsARunUnwrittenStartsItsCountAgain` and `CountsAgainOnceAPrivateRunHasBeenSaved`.

**Cost.** A lazy job that releases several times between two rewrites of its pages has no private runs, and saves them at every step. In the simulator, 40 sweeps of 256 pages in bands now save 10,300 pages, where they saved under 2,560. That scenario now checks that a crash just after a release loses nothing.
