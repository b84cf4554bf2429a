# Static programs' direct transfers waited for each other's pages for ever

**Found** when [libc's crossed transfers were fixed](../decisions/pages-pinned-for-io.md#transfers-that-cross).

**How it showed.** Two nodes' `readv` or `writev` calls with `O_DIRECT` took the same pages in opposite orders. Each pinned one and faulted on the other. A static program's direct writes could also [hold up releases](direct-writes-stop-releases.md).

**Cause.** The shim did not see those calls. The filter cannot pick them out, since it cannot see a descriptor's flags.

**Fix.** A static program that uses System V stops at every call once it opens a file for direct I/O, or attaches a segment with one open. Its transfers on such files then visit the shim, which treats them as libc's.

**Tests.** `test_a_static_programs_finish_too` in `clients.crossed_transfers`. `test_transfers_that_always_overlap_hold_up_no_release` and `test_a_page_is_saved_before_an_asynchronous_write_takes_it` in `clients.pins` now run a static program too.

**Cost.** Such a program stops twice at each call, and its handlers wait for a transfer that goes through a copy. Others pay nothing for their ordinary output.

**Asynchronous requests are refused.** A read cannot go through a copy, since nothing runs when it ends, and splitting a request would change its events. So `io_submit` gives EINVAL, with one message, for a direct request whose buffers descend.
It does so even if no other node has the segment, since one could attach it during the transfer. `test_only_the_asynchronous_one_that_descends_is_refused` checks that the ascending ones still finish.

**Still open.** `process_vm_writev`, a dynamic program's inline calls, a FUSE server's own choice of direct I/O in a static program, and a descriptor that reaches one over a socket after its `shmat`. These hang, with a message after 2 s.
Reporting an inline `io_submit` [was tried, and did harm](release-passes-slow-aio.md). `test_inline_asynchronous_ones_finish_too` is expected to fail.
