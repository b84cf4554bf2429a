# `unlink` of an unreadable path crashed, where Linux gives EFAULT

Found by the model tester `t-final`, in [an earlier fix](rm-leaves-named-semaphore.md).

**Cause.** The shim read the path before the kernel had. So did `fopen`, `system` and `popen`, and every `exec` and `posix_spawn` read the environment.

**Fix.** `fopen` lets libc go first. The others cannot, since afterwards it is too late to tell a semaphore's link from a machine's own file, or to add the shim. They have the kernel
try each page first (`shim/runtime/bad_pointers.h`).

**Test.** `tests/clients/test_bad_pointers.py` compares 24 kinds of call with the bare kernel.

**Cost.** An `rt_sigprocmask` for each page of such an argument: `unlink` took 1.6 µs against 1.1. `fopen` opens a `/proc` state file twice.

## Still open: sandboxed-bad-pointer-crashes

A program's own seccomp filter may kill it for that look, and the first fix had done so with a `stat`. So a program that has asked libc for a filter, or for no new privileges, gets none, and still crashes.
No form of `unlink` reads a path without the risk of removing it. A filter that was inherited must allow `rt_sigprocmask`.
