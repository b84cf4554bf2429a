# A spread worker's `close` hid a full disk

**Found by** a model tester. NFS reports one at the close, and the worker saw success.

**Cause.** FUSE_FLUSH always succeeded.

**Fix.** The stand-in closes a copy, and gives its result.

**Test.** `test_a_close_gives_the_servers_error` in `spread.files`.

**Cost.** A round trip for a close after a write.

The fix is part of [a shared design](spread-imitated-its-files.md).
