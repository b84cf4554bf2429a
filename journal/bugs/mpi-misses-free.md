# MPI libraries did not hear that `free` had unmapped a buffer

**Found by** the model tester `t4-clients`, with Debian's Open MPI and UCX, in a program that needed no IPC. 0.4.0 has the same code.

**How it showed.** Both libraries reported that their memory hooks worked, and neither was told of a `free`. Those events are what drops a buffer from their caches of registered memory. So on InfiniBand a new buffer at the
same address would have sent the old one's pages. That last step is inferred, since we had no such card.

**Cause.** They overwrite the start of whatever `dlsym` gives for `munmap`, in order to catch malloc's calls inside libc. Under Keyspan that is the shim's function, which malloc never calls.
The kind is wider. A library that patched libc's own function missed the program's calls, because the shim went straight to the kernel.

**Fix.** Whichever of the two functions is hooked, the other leads to it. The shim's `munmap`, `mremap`, `madvise` and fixed `mmap` pass ordinary memory on to libc's.
Once a program makes the shim's code writable, it goes to the kernel again, and libc's function jumps to the shim's. Only a program that patches code gets a patched libc.

| Idea | Why not |
|---|---|
| Leave these names out of libc's redirected table | A search from the program still finds the shim first. |
| Hide them from `dlsym` with libc's version | `ctypes` and the sanitizers would pass the shim by, for segments too. |
| Always patch libc, and export nothing | Every program would run patched code, and calls before the shim's constructor would be missed. |

**Tests.** tests/clients/test_memory_hooks.py has both real libraries, and a patcher that looks in three scopes and tries seven ways to lose memory. All of those failed before.

**What went wrong.** The first form of this fix [killed threads](hook-jump-kills-threads.md), [split a library's pair](munmap-runs-without-its-mmap.md) and [missed a linked UCX](mpich-still-misses-free.md).

**Cost.** One more call in each of those wrappers. It was not timed.
