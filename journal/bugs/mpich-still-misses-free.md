# A linked UCX still did not hear `free`

**Found by** the model tester `b6-first`, with Debian's MPICH, as a gap in [the fix for MPI's hooks](mpi-misses-free.md).

**Cause.** A linked UCX patches in its constructor, which runs before the shim's. The shim had not yet looked up its own functions, so it did not see that they were being patched. Our test had only opened UCX from `main`.

**Fix.** The shim knows its code's bounds from the linker, notes that they were made writable, and leads libc's functions there as soon as it has found them.

**Test.** The `ucx-linked` case of `test_a_real_library_hears_free_and_munmap`. **Cost.** None.

**What is left** is time alone. If libucm comes before libc on the link line, it patches libc, its self-test misses the shim's `mmap` and `shmat`, and UCX goes without its cache.
