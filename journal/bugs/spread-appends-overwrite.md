# Appends from two nodes overwrote each other

**Found by** a model tester. Each node had its own FUSE mount of one folder.

**Cause.** A file that appended was opened again.

**Fix.** Regular files are forwarded.

**Test.** `test_two_nodes_have_their_own_mounts` in `spread.files`.

**Cost.** A round trip for each call on the file.

The fix is part of [a shared design](spread-imitated-its-files.md).
