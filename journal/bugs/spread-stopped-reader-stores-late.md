# A spread worker's read changes a segment after its stop

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). The worker itself stores into the segment, from a copy, which fixes this for dynamic programs. A static one has such a copy [only for some calls](spread-stopped-reader-pins-page.md). The rest of this page is about 0.7.0.

**Found by** a model tester. A worker read 256 KB of its forwarded input into a segment. Its master stopped it, got the stop from `waitpid`, and copied the segment, which then changed. That happened in 16 of 30 runs, and in 28 of 30 with 2 ms of delay. 0.6.0 has it for pipes and for reads of several megabytes. For shorter reads of a file, it came with [a fix for pinned pages](spread-stopped-reader-pins-page.md), before which the master's copy hung.

**Cause.** By the code, the stop that the parent sees is the stand-in's. The worker's thread is still in its held call, and the runner goes on storing its bytes.

**Status.** That fix is mostly undone. This bug stays open for pipes, large reads, calls other than `read`, and a process with threads whose worker has a forwarded input pipe. No fix was attempted for those, since it would change the order of stops just before a release.

**Test.** `test_a_stopped_reader_changes_its_segment_no_more` in `spread.overtaking` is expected to fail.

**Untried.** Stopping the stand-in only once the runner has finished the reads that have begun.
