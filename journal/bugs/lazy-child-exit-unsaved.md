# A child's result in an inherited private run was lost

Found by the model tester `pages`. The child wrote it, exited and was reaped, and a crash then lost it.

**Cause.** A fork left private runs writable in the child. It made no fault, so its exit knew of nothing to save.

**Fix.** A fork saves the parent's private runs, and every release waits for that.

**Test.** `LazyRelease.OfAChildSavesThePrivateRunThatItInherited`.

**Cost.** A process that forks must take its private runs back.
