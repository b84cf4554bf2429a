# A library's old `stat` stub recursed until the stack ran out

**Found by** the model tester `t4-clients`, with a hand-made library. Before glibc 2.33, `stat` was a stub around `__xstat` that each object had for itself, and some exported it.

**Cause.** The shim's `__xstat` called the next `stat`, which was that stub.

**Fix.** A library that imports `__xstat` or its kin is passed over, and the shim asks the kernel itself. Having each wrapper call its own namesake would have ended the loop too, but would have translated the device number twice.

**Test.** `test_a_library_may_export_an_old_stub_of_stat`, for four stubs. **Cost.** None.

**What is left** is part of [`shim-takes-library-names`](shim-takes-library-names.md): a library's `stat` that calls `stat64` loops in the same way, and by reading so does an `open` that calls `open64`. [Covering those](library-stat-passed-over.md) did harm.
