# `io_submit` read the wrong bytes of a forwarded file, and was then refused

**Found by** a model tester, after [a worker's own files were forwarded](spread-imitated-its-files.md). A read at offset 9,000 gave the bytes at 0. The first repair gave EINVAL.

**Cause.** An inherited file is a stream, so the runner ignored the offset in each FUSE request.

**Fix.** It heeds the offset if the thread is in `io_submit`, which waits for its requests.

**Test.** `test_asynchronous_requests_have_their_own_offsets` in `spread.files`.

**Cost.** A look in /proc for each read of a forwarded file.

**Wrong guess.** The kernel answers a read past the size that it remembers without asking. A store of no bytes does not move that size, so the runner stores some far beyond the end.

**What is left.** A request on a forwarded pipe gives EINVAL. That now includes writes, which came late before.
We did not build a plain read followed by a dummy request for its event: if the kernel's ring is full, that request fails after the bytes have moved.
