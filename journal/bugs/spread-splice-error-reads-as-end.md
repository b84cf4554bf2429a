# A spread worker's `splice` took a socket's error for its end

**Found by** a model tester, with an unconnected socket and a pseudo-terminal that had hung up.

**Cause.** `POLLHUP` alone counted as a pipe's end, on any file.

**Fix.** On other files a read is made, and meets the error.

**Test.** The case `no_peer` of `test_a_splice_ends_as_early_as_the_kernels` in `spread.pipes`.

**Cost.** None.
