# A spread worker whose threads wrote at once was killed

**Found by** a model tester. 48 threads each wrote 1 MB to its log.

**Cause.** The pieces piled up beyond the channel's limit.

**Fix.** One transfer goes at a time.

**Test.** `test_many_threads_write_at_once` in `spread.files`.

**Cost.** A worker's transfers wait for each other.

The fix is part of [a shared design](spread-imitated-its-files.md).
