# A preloaded wrapper that is called very early passes the shim by

**Found by** the model tester `b4-late`, as a gap in [an earlier fix](unversioned-access-misses.md). **Open.**

**How it showed.** A site's preloaded wrapper of `access` kept the result of its first `dlsym(RTLD_NEXT)`. libselinux's constructor made that first call. For the rest of the program's life, `access("/proc/PID")` called another node's live process dead.

**Cause.** Wrappers with common names have libc's version, so such a search finds them only through libc's table. The shim's constructor redirects that table, and runs after those of the program's libraries.

**Attempt, undone.** With `-z initfirst` the shim's constructors ran first, and the case passed. But they then ran before ThreadSanitizer had set itself up, and both tests of such programs failed. That is worse.
Exporting the names without a version would bring back [a library's loss of its own routines](shim-takes-library-names.md).

**Test.** `test_so_does_one_that_a_librarys_constructor_calls_first` in tests/clients/test_absence.py is expected to fail.
