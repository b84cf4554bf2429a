# A stopped spread worker kept a segment's page

**Found by** a model tester. A worker read its standard input into a segment. Its master stopped it and copied the segment, and that copy waited until SIGCONT. 0.6.0 passes, since it opened such an input again by its path.

**Cause.** A short `read` went on to the kernel, and FUSE pins the buffer until it has an answer. A stopped stand-in gives none.

**Fix.** Every read of an inherited file now goes the way of `readv` and of large reads. The runner stores the bytes once it has them, so nothing is pinned during the wait.

**Test.** The `inherited` case of `test_a_stopped_reader_holds_no_page_of_its_segment` in `spread.overtaking` waited until SIGCONT without the fix.

**Cost.** A short read waits its turn behind the worker's other reads and writes of forwarded files. One into bad memory now has [the race of a large one](spread-faulting-read-skips.md). On an overloaded machine, a read of 4 KB took 0.8 to 1.0 ms before and 0.8 to 1.1 ms after. One of 256 KB took 3.2 to 4.7 ms before and 4.2 to 9.3 ms after.

**What is left.** This bug stays open for a file that was opened again, whose offset only the worker's kernel can move, and by the code for `io_submit`. The test's `again` case is expected to fail.

**Untried.** Having the agent wake the stand-in to answer the calls that began before the stop. Its parent would see that as a continue.
