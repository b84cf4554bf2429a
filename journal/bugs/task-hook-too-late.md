# A batch task's libraries started outside Keyspan

The model tester clients2 found it. A task that has an insider's `LD_PRELOAD` is restarted inside Keyspan by a constructor.
The loader runs a preloaded library's constructor after those of the program's own libraries, so these ran twice, and the first
time on the machine's own objects. And a task started as `ld.so PROGRAM ARGUMENT` ran ARGUMENT, because the hook restarted the
loader with an `argv` from which the loader had removed its own words.

The hook is now linked with `-z initfirst`. It then runs before libc has set `environ`, so it uses the constructor's third
argument. It takes the arguments from `/proc/self/cmdline`. That costs one small read a task.

The loader honours the flag for only one library, the last that it maps. So a program that links another such library, as
libpthread was before glibc 2.34, should still run its constructors first; we did not try one.

Tests: tests/clients/test_tasks.py.
