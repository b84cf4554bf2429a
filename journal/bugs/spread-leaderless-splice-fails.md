# A spread worker's `sendfile` failed after its first thread had ended

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). The runner copies no descriptor, so this is fixed. The rest of this page is about 0.7.0.

**Found by** a model tester, in 5 runs of 5, with no race. 0.6.0 passes.

**Cause.** It was read, not traced. The runner copies a descriptor through a pidfd of the first thread, which has none any more. The same job passes if its output is a pipe, which is unexplained.

**Untried.** A pidfd of the calling thread, which needs Linux 6.9.

**Test.** `test_sendfile_works_after_the_first_thread_has_ended` is expected to fail.
