# A master that waited before it read hung

**Found by** a model tester. The output was small enough for a pipe.

**Cause.** Writes were cut, and so took more of the pipe's pages.

**Fix.** Each write is made on the real pipe before it returns.

**Test.** `test_what_fits_in_a_pipe_needs_no_reader` in `spread.pipes`.

**Cost.** A round trip for each write.

The fix is part of [a shared design](spread-imitated-its-files.md).
