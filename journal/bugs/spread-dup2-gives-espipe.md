# A `dup2` of a forwarded file failed another thread's `pread`

**Found by** a model tester, in 82 runs of 180. 0.6.0 failed none of 90. This bug is open, and no fix was built.

**Cause.** It was read, not traced. The tracer finds a local file and lets the call go on. The kernel looks the descriptor up again and gets the forwarded file, which FUSE serves as a stream. It is the twin of [the zeros from a pipe](spread-dup2-reads-zeros.md).

**Test.** `test_a_dup2_of_a_forwarded_file_fails_no_pread` is expected to fail.
