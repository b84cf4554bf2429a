# Two spread workers lost updates to an NFS file

**Found by** a model tester. They wrote in turn under a semaphore, and both ended with status 0.

**Cause.** Each opened the file again, with its own machine's cache.

**Fix.** Regular files are forwarded.

**Test.** `test_two_nodes_have_their_own_mounts` in `spread.files`. Two FUSE clients stand in for NFS, on which the fix was not run.

**Cost.** A round trip for each call on the file.

The fix is part of [a shared design](spread-imitated-its-files.md).
