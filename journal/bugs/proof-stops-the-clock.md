# A proof took the clock for a constant, and a crash lost released pages

A testing model ran 44 numerical kernels of its own, in five builds, and crashed their node at random moments. It compared the lost pages with those that each kernel writes on Linux.
One kernel left its loop when `CLOCK_MONOTONIC_COARSE` had moved on. It wrote 3 pages of 2,100, and the crash lost all 2,100. No release of Keyspan had this bug.

**Cause.** The coarse clocks, and `time`, only load from `[vvar]`. That mapping is listed as private, read-only and without a file, so the look-ahead trusted its contents, and proved that the loop runs to its end.
Linux 7.3 lets `/proc/PID/mem` read it.

**Fix.** `parse_regions` treats the clock's mappings as foreign memory, from which a load gives no value. The proof now ends at the next test of the time.

**The same with the processor's number.** The kernel rewrites it in a thread's rseq area, from which `sched_getcpu` loads it. That area's place depends on the version of libc,
so no 4-byte load through `fs` gives a value now, except in the thread's header. A loop whose bound is a thread-local `int` may lose its proof for that.

**Tests.** `timed.c` and `moved.c` in `tests/proofs/kernels`, whose claims the processor judges. Both failed without their fixes.
