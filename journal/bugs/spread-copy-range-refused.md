# `copy_file_range` failed on a forwarded file

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). Such calls are refused; see `spread.refusals`. The rest of this page is about 0.7.0.

**Found by** a model tester, after [a worker's own files were forwarded](spread-imitated-its-files.md). It gave EINVAL or EXDEV, and so did a `splice` to an offset.

**Cause.** The kernel copies nothing to or from a stream, or between two file systems.

**Fix.** `Splices` serves both.

**Test.** `test_a_worker_copies_ranges_of_its_files` in `spread.files`.

**Cost.** The bytes pass through the runner, and no blocks are shared. The call succeeds between two file systems, where Linux gives EXDEV. Overlapping ranges are noticed only within one open file.
