# A `dup2` in one thread made another's write fail

**Found by** a model tester. Threads logged to a forwarded file while one moved the log with `dup2`. Some writes gave EBADF, and their lines were in neither file. If the worker then opened `/dev/stderr`, the stand-in used the same number again, and the writes overwrote that file. 0.6.0 passes.

**Cause.** A held call does not keep the kernel's file open, so the close overtook the writes that waited in the runner.

**Fix.** The stand-in's descriptor is closed only when no living call has it, whether that is a read, a write or a splice. A call that reaches the runner after the close has its descriptor looked up again. A splice's later steps no longer look at the worker's descriptor.

**Test.** `test_writes_outlast_a_dup2_that_closes_their_file` in `spread.order` lost five or six of 80 writes in most rounds without the fix. `test_a_file_is_closed_only_when_its_splice_ends` in `spread.overtaking` got -1 and an empty log.

**Cost.** Such a close waits for those calls, as on Linux.

**First try.** Waiting only for the queue of transfers missed splices, which wait outside it.

**Later.** The runner read a descriptor's file and its flags in two steps, which gave [zeros](spread-dup2-reads-zeros.md) and [a deadlock](spread-sendfile-dup2-wedges-runner.md).
