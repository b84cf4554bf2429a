# `ftok` of a forwarded file gave another key

**Found by** a model tester, after [a worker's own files were forwarded](spread-imitated-its-files.md). A master and a worker that used `/dev/stdin` both won `IPC_EXCL`.

**Cause.** The shim described the runner's FUSE file.

**Fix.** The stand-in calls `ftok` on the real file, and the shim reads the key as an attribute.

**Test.** `test_ftok_gives_a_forwarded_file_its_real_key` in `spread.files`.

**Cost.** A round trip for such a call.
