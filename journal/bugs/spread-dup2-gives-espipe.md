# A `dup2` of a forwarded file failed another thread's `pread`

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). The shim acts only once the kernel has refused the call, which fixes this for dynamic programs. For a static one the tracer looks first, and a `dup2` can outdate that look.
So the first `dup2` of a forwarded regular file among threads interrupts the others, and from then on the tracer follows each call at an offset to its end. One that gives ESPIPE is made again, up to eight times, as the shim does. Other programs pay nothing. The test is `test_nor_does_it_in_a_static_program`.

The rest of this page is about 0.7.0.

**Found by** a model tester, in 82 runs of 180. 0.6.0 failed none of 90.

**Cause.** It was read, not traced. The tracer finds a local file and lets the call go on. The kernel looks the descriptor up again and gets the forwarded file, which FUSE serves as a stream. It is the twin of [the zeros from a pipe](spread-dup2-reads-zeros.md).

**Test.** `test_a_dup2_of_a_forwarded_file_fails_no_pread`.
