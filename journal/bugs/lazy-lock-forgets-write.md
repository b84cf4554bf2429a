# Taking a lock forgot a write to a lazy segment

Found by the model tester `pages`. A worker wrote a page that it usually only read under a lock. After the lock, the unlock and a `msgsnd`, a crash lost that page.

**Cause.** A take starts to save the written pages, but for those that the lock is expected to use. It kept on record only those that were expected to be *written*, so no later release knew of the rest.

**Fix.** Only pages that are expected to be written stay, and the others are saved.

**Test.** `LazyRelease.SavesAWriteThatALockWasExpectedToRead`.

**Cost.** None.
