# A proof took the clock for a constant, and a crash lost released pages

A testing model ran 44 numerical kernels of its own, in five builds, and crashed their node at random moments. It compared the lost pages with those that each kernel writes on Linux.
One kernel left its loop when `CLOCK_MONOTONIC_COARSE` had moved on. It wrote 3 pages of 2,100, and the crash lost all 2,100. No release of Keyspan had this bug.

**Cause.** The coarse clocks, and `time`, only load from `[vvar]`. That mapping is listed as private, read-only and without a file, so the look-ahead trusted its contents, and proved that the loop runs to its end.
Linux 7.3 lets `/proc/PID/mem` read it.

**Fix.** `parse_regions` treats the clock's mappings as foreign memory, from which a load gives no value. The proof now ends at the next test of the time.

**Test.** `tests/proofs/kernels/timed.c`, whose claims the processor judges.

**Not tried.** The kernel also rewrites the processor's number in a thread's rseq area, which `sched_getcpu` loads. A loop that chooses its pages by that number in each lap might be misjudged in the same way.
