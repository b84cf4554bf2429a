# On Linux 6.12, an exit with SIGKILL pending is not held

Found by the model tester `assumptions`, and still open as `old-kernel-end-unheld`. A process that was killed during its core dump was reaped during a cut.

**Cause.** With SIGKILL pending, the kernel withdraws a FUSE request that its server has not read. [Both holds](../decisions/held-exits.md) are such requests. Newer kernels drop the signal as the exit begins.

No fix was built. These waits ignore SIGKILL, by our memory of the kernel's source:

| Wait | Difficulty |
|---|---|
| The flush of a FUSE descriptor | The likeliest. It would hold the reaping, but not locks. An `exec` flushes under a lock that the agent's reads of `/proc` take, so it needs a mount, a thread and a descriptor of its own. |
| An unfinished AIO request | It holds the last user of the memory, which can be the agent. |
| The lock of the accounting file's inode | It holds every exit, and does not say whose. |
