# A spread worker's `close` frees an `flock` late

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). A thread that closes a file that has been locked is kept until the real one is closed, so this is fixed, [except in an exit or `exec`](spread-closed-input-takes-write.md). The rest of this page is about 0.7.0.

**Found by** a model tester. A worker opened its forwarded log again, locked it, closed it, and wrote to a pipe. The master then tried the lock, and 24 tries of 300 failed. None does on the bare kernel.

**Cause.** Such a lock ends with the open file's last descriptor. The kernel tells the runner of that by FUSE_RELEASE, for which `close` does not wait. System V calls and signals [wait for it](spread-locks-and-copies.md#locks), but a write to a pipe, a file or a segment does not. The lock is only held too long, so it never lets two holders in, and a caller that waits gets it.

| Option | Verdict |
|---|---|
| Unlock at FUSE_FLUSH, for which `close` does wait. | That request comes for every copy, and does not say which is the last. A child's exit would free its parent's lock. |
| **Serve the waiting FUSE requests before each held call.** | Built. It leaves other files and segments as they are. |

**Test.** `test_a_lock_is_free_when_its_files_close_is_announced` in `spread.streams`. Its case for a file is expected to fail, though not in every run.
