# `io_submit` read the wrong bytes of a forwarded file, and was then refused

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). Such calls are refused; see `spread.refusals`. The rest of this page is about 0.7.0.

**Found by** a model tester, after [a worker's own files were forwarded](spread-imitated-its-files.md). A read at offset 9,000 gave the bytes at 0. The first repair gave EINVAL.

**Cause.** An inherited file is a stream, so the runner ignored the offset in each FUSE request.

**Fix.** It heeds the offset if the thread is in `io_submit`, which waits for its requests.

**Test.** `test_asynchronous_requests_have_their_own_offsets` in `spread.files`.

**Cost.** A look in /proc for each read of a forwarded file.

**Wrong guess.** The kernel answers a read past the size that it remembers without asking. A store of no bytes does not move that size, so the runner stores some far beyond the end.

## Pipes
A request on a forwarded pipe then gave EINVAL, where 0.6.0 served it. The tester's program waited for ever for its event, so its case ended as a failed set-up.

- A write goes into the local pipe, after a poll of the real one. It is late output, as in 0.6.0.
- The shim makes a read itself, and has the kernel report the count as that of a write to `/dev/null`. We had rejected this since the ring may be full. But a request with a bad descriptor tells that beforehand, by EAGAIN in place of EBADF.

**Tests.** `test_asynchronous_requests_move_a_pipes_bytes` and the next.

**What is left.** The event must name the caller's own request, which is changed for that moment. Another thread could take the event and free the request meanwhile, so a threaded program's read is still refused. So is one that bypasses libc.
