# Some of a spread worker's writes to a pipe returned before their bytes arrived

**Found by** a model tester. A worker wrote with `sendfile` and made a folder, and its master then found the pipe empty. A crash in between lost the bytes.

**Cause.** A splice was held only if its source was forwarded. Other splices, `vmsplice`, `io_submit` and a 32-bit program's writes went into the local pipe, and were sent on from there.

**Fix.** Every call that can write to a forwarded pipe is held. `Splices` serves a call if either end is forwarded, and reads the worker's own files with its user's rights. Only `--fast-pipes` still writes to the local pipe.

**Test.** `test_output_by_another_way_is_there_when_a_file_announces_it` in `spread.streams`, and those on a 32-bit program and on a file that fills a pipe in `spread.pipes`.

**Cost.** A splice takes two to four round trips, which was not timed. The runner passes no signal on while it reads a slow file. A 32-bit program is not traced, so a handler without `SA_RESTART` can give EINTR to its write while the tracer has not yet looked at it.

**Found on the way, by reading.** The kernel keeps a pipe locked while it splices it to a FUSE file, so a runner that touched that pipe would have waited for itself. Each pipe is now spliced by only one of the two. And a traced worker's splice was always restarted, where Linux gives EINTR.

**A model tester found three faults in the fix.** `vmsplice` waited for all its bytes (spread-vmsplice-waits-for-all). A splice ignored its socket's time-out (spread-splice-ignores-time-out). Room was reserved for a pipe's end, which failed at the size limit (spread-splice-end-gives-efbig). `test_a_splice_ends_as_early_as_the_kernels` has all three.
