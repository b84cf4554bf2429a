# A write succeeded after a spread worker had closed the pipe

**Found by** a model tester, in 10 of 10 tries with 1 ms of delay. The worker closed its input and said so through a file. The master's next write got no EPIPE. This bug is open, and no fix was built.

**Cause.** The runner notices the last close after it has returned, and the stand-in a hop later.

**Untried.** Holding `close`. The filter sees a call before it is made, and cannot tell that it is the last. An exit, an `exec` or a `dup2` can be the last too.

**Test.** `test_a_closed_input_takes_no_write_once_a_file_says_so` in `spread.differences` is expected to fail.
