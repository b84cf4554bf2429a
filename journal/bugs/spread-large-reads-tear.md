# Large reads at a shared offset took pieces of different records

**Found by** a model tester. A worker forked, and both processes read records of 1 MB from standard input. Most records had halves from two places, with status 0.

**Cause.** FUSE splits a read at 512 KB or 256 buffers, and each piece was a read of its own at the real file's offset. Writes were collected, but reads were not.

**Fix.** The filter holds reads if a forwarded regular file is readable. For any that could be split, the stand-in makes one whole read and hands it over in pieces. As with writes, it is split all the same if a copy does not fit the worker's limits on memory.

**Test.** The three cases of `test_large_reads_at_a_shared_offset_stay_whole` in `spread.bulk` failed without the fix.

**Cost.** One more round trip for a read of over 512 KB, and a copy of it in the stand-in. Such a worker's reads of other files pass the tracer. Neither was timed.
