# A library's old `stat` stub recursed until the stack ran out

**Found by** the model tester `t4-clients`, with a hand-made library. Before glibc 2.33, `stat` was a stub around `__xstat` that each object had for itself, and some exported it.

**Cause.** The shim's `__xstat` called the next `stat`, which was that stub.

**Fix.** A library that imports another of these names is passed over, and the shim asks the kernel itself. Having each wrapper call its own namesake would have ended the loop too, but would have translated the device number twice.

**Test.** `test_a_library_may_export_an_old_stub_of_stat`, for five stubs. **Cost.** None.

**What is left** is part of [`shim-takes-library-names`](shim-takes-library-names.md): by reading, a library's `open` that calls `open64` loops in the same way.
