# Files on NFS follow the System V calls

## Problem
Two workers keep a file open, and add to it in turn under `semop`. On one machine they share one page cache. On two, each
adds to its own copy: on the kernel's NFS 4, 0.7.0 kept 20 of 40 additions, with status 0 and no message.

## Options
| Option | Result |
|---|---|
| Refuse a file that two machines have open for writing | Writes to separate ranges are common and right. Not built. |
| Flush before a post, and a forced `statx` after a take | 21 of 40. NFS keeps a changed file's pages while any process of the machine has it open for writing. |
| The same, and drop the cache at every take | 40 of 40, but a large input is read from the server again after each take. |
| `O_DIRECT` | 40 of 40, but every read and write goes to the server, and the flag is shared with other processes. |
| Check a file at its next use, and not at the take | stdio, and a static program's `pread`, do not pass the shim. Not built. |
| **Flush before a release; after a take, drop the cache unless the file has not changed** | Chosen. 40 of 40. |

## How it works
**Which files.** At its first release or take, a process lists its descriptors and shared mappings (`host/shim/files/open_files`). That covers inherited ones.
It lists them again after it opens a network file, or finds one of them closed. So `close`, `dup` and `mmap` need no hook, and a process with no such file only compares two counters.
A network file is a regular one on NFS, FUSE, 9P, SMB, AFS or BeeGFS. Lustre, GPFS and CephFS keep their caches true by themselves.
A write-only file that is somebody's standard error is a log, and is left alone: nearly every batch job has one on NFS.

**Which calls** (`host/shim/files/network_files`). Every `semop`, `msgsnd`, `SETVAL`, `SETALL`, `IPC_RMID` and `shmdt` flushes first. The check follows a `semop` that does more than post, a `msgrcv`, a read of an object's state, and a call that finds its object gone.
A get does neither, since a job makes millions as it starts. A file is also checked as it is opened, because another process of the machine may be keeping its old pages.
libc's and Fortran's own buffers are the program's to flush, as on one machine.

**Whether it has changed** (`host/shim/files/file_cache`). The server's times are coarse, and two hand-overs fit into one tick. So equal times count only once they have been seen to last a tick, by this machine's steady clock.
For a file of 1 MB or more, a memo tells the machine's other processes of that, so a machine drops such a file once. The first guess was to trust a time that is a minute old, but a server with a slow clock would then lose additions.

**Appends** are right in turn, since the check brings the size. **Mappings** keep their pages through `POSIX_FADV_DONTNEED`, and so do pages in use. NFS discards those when any lock is taken,
so the shim then takes and drops one on the last possible byte.

**An exit** hands a `SEM_UNDO` lock on while the files are still open, and libc's last flush comes after the shim's destructors. So the agent writes them out (`host/agent/exit_flusher`), which covers a kill too.
Closing a copy from `pidfd_getfd` was tried first, but the kernel gives ESRCH for an exiting process.

**A failed flush** ends the program with status 125. The kernel reports the error once, so its own `close` would have succeeded.

## Cost
| | 0.7.0, or `KEYSPAN_FILES=cached` | Now |
|---|---|---|
| A take and a post with no network file open, three runs | 83, 88 and 160 µs | 78, 90 and 128 µs |
| The same, with one file open on a FUSE server in Python | 0.3 to 1.1 ms | 0.7 to 3.2 ms |
| Reading 64 MB of that file again after a take | 15 to 23 ms | 15 to 23 ms |
| A take and a post with one file open on NFS, under emulation | 35 and 44 ms | 46 and 55 ms |
| Reading 64 MB of that file again | 303 and 264 ms | 304 and 269 ms |

The first three rows are from one local node on three cores of a machine with a load average of 30 to 50, so they show only large differences.

Each take costs one request to the server for each open network file, even one that nobody writes. While the server is down, takes wait for it. Each release after a write waits for the server's disk.
A file that keeps changing is read again after each take, even if only this machine changes it. `KEYSPAN_FILES=cached` turns all this off for a program's calls.

## What stays
- Two machines that change one page of a file, or append to it, with no call between them that orders the two. NFS can write back the whole page, and its appends are not atomic.
- Names. A client may remember that a file is absent, or answer `stat` of a file that is not open from its cache.
- News that comes in another way: by a flag or a POSIX lock in a segment, a signal or a pipe. Only the caller's own files are flushed.
- A mapping whose descriptor is closed, if its process is killed or is static and ends with no release. On file systems other than NFS, a mapped page is dropped only if that file system does so.
- A program with a seccomp filter of its own, which might be killed for looking. A static program's descriptor from `SCM_RIGHTS`.

## Tests
`clients.network_files` uses a FUSE file system that caches as NFS does. `tests/release/test_nfs.py` has the kernel's own server and two clients, in an emulated machine.
