# Direct writes that never paused held up a node's releases

The agent's search for threads in a write is deleted, since [a release now waits for every pin](release-passes-slow-aio.md#the-fix).

**Found by** a model tester of [the fix that makes releases wait for writes](release-beside-pipe.md). It was never released.

**How it showed.** Threads kept writing a page to a file with `O_DIRECT`. After one store to it, no `semop` on that node returned. A thread that was blocked in an ordinary write to a pipe did the same beside a long read.

**Cause.** A release waits until a written page has no pin, and a new transfer needs no fault, so overlapping ones never leave a gap. And any thread in any write from the segment counted as the holder of all its pages.

**Fix.** libc's direct writes, `io_submit` through `syscall()` included, first wait until the node's pages are saved. So the transfers under way drain, and most begin on pages that no release cares about. The agent counts only
a write to a file or disk, and only for the pages in its buffer. `sendmmsg`, and zero-copy sends through `syscall()`, now lend a copy as the others do.

**Tests.** `test_transfers_that_always_overlap_hold_up_no_release` in `tests/clients/test_pins.py`, and `test_a_zero_copy_send_that_nobody_reads_holds_up_no_save` in `tests/memory/test_releases.py`.

**Cost.** Each direct write from a segment costs a release, also without strict saves. Any other `write` from one costs an `fcntl`.

**Zero-copy sends past libc** (`unseen-transfer-stops-releases`) were fixed later. The filter can see `MSG_ZEROCOPY`, so it reports just those sends from an executable's own code, and they visit the shim, which lends a copy. Other sends pay nothing.
A visit takes no signals, so handlers wait while such a send blocks, as they do for `vmsplice`. Refusing `SO_ZEROCOPY` in traced programs was not built: it misses an inherited socket and a dynamic program's inline send, and fails programs that send private buffers.

The shim still does not see a dynamic program's inline direct write, or that a FUSE server has chosen direct I/O. Releases wait for those, with a message, and lose nothing.

| Idea | Why not |
|---|---|
| Write from a copy | A checkpoint would need its own size again in memory. |
| Pass the page after one transfer's time | That is the loss again. |
| Take the page out of the file, so that new transfers fault | If one of its pins lasts, nobody can touch it again. |
