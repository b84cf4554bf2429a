# A `dup2` in one thread made another's write fail

**Found by** a model tester. Threads logged to a forwarded file while one moved the log with `dup2`. Some writes gave EBADF, and their lines were in neither file. 0.6.0 passes.

**Cause.** A held call does not keep the kernel's file open, so the close overtook the writes that waited in the runner.

**Fix.** The stand-in's descriptor is closed only when no transfer has it. A call that reaches the runner after the close goes to the kernel, which finds the new file.

**Test.** `test_writes_outlast_a_dup2_that_closes_their_file` in `spread.order` lost five or six of 80 writes in most rounds without the fix.

**Cost.** Such a close waits for those transfers.
