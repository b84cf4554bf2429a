# A worker's worker took input that it never read

**Found by** a model tester. The list that a script's loop read was thrown away, and the other shots never ran.

**Cause.** Input was read ahead.

**Fix.** Each read is held, and made on the real file.

**Test.** `test_a_workers_worker_takes_only_what_it_reads` in `spread.pipes`.

**Cost.** A round trip for each read.

The fix is part of [a shared design](spread-imitated-its-files.md).
