# A worker was spread into another folder with the same path

**Found by** a model tester. Two nodes had different FUSE mounts there.

**Cause.** A type and an inode named a shared file.

**Fix.** The mount's source must match too, and name a server.

**Test.** `test_two_nodes_have_their_own_mounts` in `spread.files`.

**Cost.** A job on a mount that names no server is not spread. A source is still only evidence.

The fix is part of [a shared design](spread-imitated-its-files.md).
