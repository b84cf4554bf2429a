# A large read into a partly bad buffer skipped input

**Found by** a model tester, in [the fix for torn reads](spread-large-reads-tear.md). No release has it.

**Cause.** The whole read moved the offset by more than the caller could take. A negative count was also taken for a large one.

**Fix.** The stand-in seeks back by what was not stored, and a negative count goes to the kernel. Another reader of that offset can still get in before the seek.

**Test.** `test_a_large_read_takes_only_what_fits_its_memory` in `spread.bulk`.

**Cost.** A round trip for such a read.
