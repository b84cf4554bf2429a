# A slow `sem_unlink` removed the link of the name's next semaphore

**Found by** a model tester, for 60 names of 60 beside a paused node. This bug is open, and no fix was built.

**Cause.** The unlinker removes its machine's link last. [The fix for listings](listing-blocks-semaphore-name.md) put a wait of up to 3 s before that. The link also keeps a program with no shim from making a second semaphore; such a split was not tried.

**Test.** The expected failure in `known.names`.
