# With `--fast-pipes`, a pipe fills early

**Found by** a model tester. Ten writes of 5,000 bytes hung a master that waits before it reads. 0.6.0 passes. This bug is open.

**Cause.** Late output goes on in pages, so each write takes two of the pipe's 16 slots. Linux would pack two such writes into three.

**Fix.** None was built. The runner does not see where a write ended, and joining pages could split one that must stay whole. Showing the worker's end before its output is written would let the script's next command overtake it.

**Test.** `test_output_that_fits_a_pipe_fits_a_fast_one` in `spread.pipes` is expected to fail.
