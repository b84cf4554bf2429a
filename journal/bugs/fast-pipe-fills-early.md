# With `--fast-pipes`, a pipe filled early

**Found by** a model tester. Ten writes of 5,000 bytes hung a master that waits before it reads. 0.6.0 passes.

**Cause.** Late output goes on in pages, so each write takes two of the pipe's 16 slots. Linux would pack two such writes into three.

**Fix.** If output is left when the worker ends, the stand-in doubles the pipe's size. The runner does not see where a write ended, so it cannot pack them.

**Test.** `test_output_that_fits_a_pipe_fits_a_fast_one` in `spread.pipes`.

**Cost.** The new size shows. A pipe that is as large as its user may make it can still fill early.
