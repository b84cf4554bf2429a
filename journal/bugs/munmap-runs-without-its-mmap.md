# A library's own `munmap` ran, and its `mmap` did not

**Found by** the model tester `b6-first`, in [our own fix](mpi-misses-free.md). A library that rounded both calls up to huge pages unmapped a neighbour. It was never released.

**Cause.** The shim passed `munmap` to the next library that had one, but kept `mmap`, which it must inspect.

**Fix.** It passes calls only to libc, so neither runs, as in 0.4.0. That is part of [`shim-takes-library-names`](shim-takes-library-names.md).

**Test.** `test_a_librarys_own_mmap_and_munmap_run_both_or_neither`. **Cost.** None.

**It came back** the other way round, again unreleased, when the shim began to give a library its own `mmap`: that ran, and its `munmap` did not. A library that defines both now counts as a wrapper, so neither runs.
To give both back would only move the mismatch to `mmap64` and `mremap`, and would hide from the shim an `munmap` of a segment.
