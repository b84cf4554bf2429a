# A proof took the clock for a constant, and a crash lost released pages

A testing model ran 44 numerical kernels of its own, in five builds, and crashed their node at random moments. It compared the lost pages with those that each kernel writes on Linux.
One kernel left its loop when `CLOCK_MONOTONIC_COARSE` had moved on. It wrote 3 pages of 2,100, and the crash lost all 2,100. No release of Keyspan had this bug.

**Cause.** The coarse clocks, and `time`, only load from `[vvar]`. That mapping is listed as private, read-only and without a file, so the look-ahead trusted its contents, and proved that the loop runs to its end.
Linux 7.3 lets `/proc/PID/mem` read it.

**Fix.** `parse_regions` treats the clock's mappings as foreign memory, from which a load gives no value. The proof now ends at the next test of the time.

**The same with the processor's number.** The kernel rewrites it in a thread's rseq area, from which `sched_getcpu` loads it. That area's place depends on the version of libc,
so no 4-byte load through `fs` gives a value now, except in the thread's header. A loop whose bound is a thread-local `int` may lose its proof for that.

**Tests.** `timed.c` and `moved.c` in `tests/proofs/kernels`, whose claims the processor judges. Both failed without their fixes.

## The same kind again
Both fixes named one culprit, so we listed everything that can change a thread's private memory between its system calls. Two more cases fooled the look-ahead: the rseq area read through a plain pointer, and a bound that an asynchronous read may overwrite.

One rule now replaces the names. **A word is known only if it is of a kind that nobody but the thread writes.** That is a program's or library's file, generated code, or writable private memory of a thread that is *alone*.
The kernel says whether it is alone: it has no sibling, no io_uring, no AIO context, no pinned memory and no device that mirrors its page tables. The kernel also says where the rseq area is. The clock fails the rule without being named, and thread-local `int`s are known again.

`moved.c` and `awaited.c` failed before this change. Only AIO has a test; io_uring and devices have none.

A debugger or `process_vm_writev` needs nothing set up beforehand, so no rule can see it coming. Trusting no memory at all would not help, since a debugger can set registers too. That [stays open](steered-loop-risks-pages.md).
