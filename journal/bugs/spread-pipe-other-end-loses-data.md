# A spread worker's write to the other end of its input went nowhere

**Found by** a model tester, with `echo token > /dev/fd/N` for a pipe that the worker had only for reading. This bug is open, and no fix was built.

**Cause.** The `open` gives the local pipe that only shows readiness. The stand-in has just one end of the real one.

**Untried.** Holding each `open` of `/proc/self/fd`, and adding a stream for the new end. The tracer's table of streams cannot change once it has started.

**Test.** `test_an_input_pipe_that_is_opened_for_writing_takes_bytes` in `spread.differences` is expected to fail.
