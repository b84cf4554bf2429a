# A library's own `stat` was skipped if the library also used `stat64`

**Found by** the model tester `b6-shim`, in [our own fix](old-stat-recurses.md). A layer that maps paths gave ENOENT for a file that existed. It was never released.

**Cause.** The shim took any import of `stat64` for a stub that would call it back.

**Fix.** Only the old `__xstat` names count. A library that is built today has no other reason to import them.

**Test.** The `no-stub` case of `test_a_library_may_export_an_old_stub_of_stat`. **Cost.** A `stat` that calls `stat64` loops again, as in 0.4.0.
