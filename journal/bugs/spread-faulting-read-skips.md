# A large read into a partly bad buffer skipped input

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). A read asks only for what its caller's memory can take, so this is fixed. The rest of this page is about 0.7.0.

**Found by** a model tester, in [the fix for torn reads](spread-large-reads-tear.md). No release has it.

**Cause.** The whole read moved the offset by more than the caller could take. A negative count was also taken for a large one.

**Fix.** The stand-in seeks back by what was not stored, and a negative count goes to the kernel. A short `readv` had the same fault, and now seeks back too.

**Test.** `test_a_large_read_takes_only_what_fits_its_memory` in `spread.bulk`, and `test_a_short_read_takes_only_what_fits_its_memory` in `spread.overtaking`, whose `readv` skipped 12 KB.

**Cost.** A round trip for such a read.

**What is left.** Another reader of that offset can get in before the seek, so this bug stays open. `test_a_read_into_bad_memory_moves_the_offset_only_forwards` in `spread.overtaking` is expected to fail. [A fix for pinned pages](spread-stopped-reader-pins-page.md) gave a short `read` that race too.

A model tester then showed it with no bad pointer, by reading 8 bytes into a page that a crash had lost. The read rightly gives EFAULT after `lost_wait_ms`, but the offset is too far for all that time, so other readers got records 1, 2, 3, 3 in place of 0, 1, 2, 3, in every run. The worker's other transfers wait behind it. 0.6.0 passes. That fix is now undone, except in a process with threads whose worker has a forwarded input pipe. `test_a_short_read_that_cannot_have_its_page_never_moves_the_offset` in `spread.overtaking` fails with it. No test loses a page for this.

**Untried.** Fetching the buffer's pages before the read, as the kernel does. Asking only for as much as the caller's mappings can take. That costs a look at `/proc/PID/maps` for each read.
