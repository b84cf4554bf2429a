# One device number for one file system

## Problem
[ftok.md](ftok.md) gave `ftok` one key for one file, and left three silent wrong answers. Each first got a test that
failed:

| Wrong answer | Test |
|---|---|
| A program that makes its key from `stat` used the machine's device number. Go has no `ftok`, so its programs must. Even on one node their key was not `ftok`'s. | `ftok.is_the_formula`, `tests/clients/test_keys.py` |
| Two private tmpfs with a file at one path gave one key | `ftok.one_path_on_private_file_systems` |
| A full record forgot a file, whose key then changed | `ftok.keys_never_change` |

## What stat reports
| Option | Verdict |
|---|---|
| The record's 8 bits for each file | A round trip for each `stat`, and `du -x` would skip files. Not built. |
| A hash of the mount's source, with no record | It must pick one fact, and each differs in some set-up. Kept for when the record is full. |
| The cluster numbers shared file systems, and local ones keep theirs | `/dev/shm` has another number on each machine, so an own formula would split on a file that `ftok` joins. Not built. |
| Each machine's local file systems get numbers of their own | True to the disks, but a formula on `/` works today on machines from one image, and would stop. Not built. |
| **The cluster numbers all: shared ones by their names, local ones by mount point** | Chosen (d11ed5c). |

A disk keeps the number that the first machine had for it, so on like machines `/sys/dev/block` still finds it. A mount
that the agent's own table lacks is private. Its number is the kernel's, shifted by a hash of the boot id. That needs no
record, and two on one machine share their low 8 bits only if they do in Linux.

The hope was that `ftok` could then be libc's formula and the record of files could go. It is the formula nearly always,
but two cases need the record. Machines from one image give two new files in `/tmp` one inode number. And an NFS server's
`/home` may lie on its root disk, which cannot have both the number of the clients' `/home` and that of their `/`.

The record now forgets nothing. When it is full a file gets the formula's key, which can be computed again, or ENOSPC if
its file system is in doubt.

## Keeping stat fast
The answers are in a file that the agent writes and each shim maps. The first plan keyed it by device number. But the
kernel gives a freed number to the next mount, as an automounter makes it do all day
(`test_a_device_number_that_is_used_again`).

| Option | Verdict |
|---|---|
| Entries expire | Wrong until they do. Not built. |
| The shim makes one `statx` in place of the program's call | It would bypass `fakeroot` and its like. Not built. |
| **The program's call, then a `statx` for the mount's unique id** | Chosen. |

Three runs each of `own_key time`, and of `du` under `keyspan run`, at a load average of 45 on 32 cores:

| | Before | After |
|---|---|---|
| `stat`, dynamic | 1.1–1.4 µs | 3.0–3.2 µs |
| `stat`, static with `ftok` in it, which stopped there already | 163–283 µs | 72–100 µs; a later run gave 74–101 and 66–100 |
| `du -s /usr/include /usr/share` | 0.42–1.15 s | 0.55–0.65 s |
| a shell that runs `ls` 300 times | 0.92–0.98 s | 1.03–1.11 s |

A static program with no `ftok` used to pass the tracer without a stop, and now pays the same.

## What cannot be made right
- **A file system that is only like a known one.** Joining `a:/` with `b:/` would make two files look like one, and `cp`
  would refuse them. It gets a number of its own and a mark. `stat` must not print, so the message waits for a get that
  finds no object, which is how a split key shows. At first only the process that had made the `stat` was told, which
  missed a script that passes a key to its program. Now all of that user's on the node are.
- **Two machines' local files with one inode number, by an own formula.** Changing `st_ino` would disagree with `readdir`.
  The shim keeps the last four files, and asks the record if the inode shows in the key. A warning for any local `stat`
  before a get was rejected: every rank that looks at its own scratch file would get it. A formula that scrambles the inode
  goes unnoticed there, and so does a key that another process computed.
- **An inline `stat` in a library.** The tracer looks for one. At first it did so at each process's first get, which went
  from 0.3–0.7 ms to 9–17 ms with libgfortran and libstdc++ loaded (load average 98). Now only a get that finds no object
  waits for it.

## What went wrong
- The check that two mounted file systems never share a number first trusted what the agent remembered of the other device.
  That may be an earlier mount, so it now compares names too.
- `nftw` and `fts_read` call `stat` inside libc, and would have disagreed with the program's own `stat`.
- A dynamic program with an inline `stat` in its executable now summons the tracer. That broke valgrind and LeakSanitizer,
  which no test ran.

## Not tried
This kernel has no NFS client or server, and no modules: `mount -t nfsd` gives "unknown filesystem type". The NFS rules ran
on FUSE mounts with an NFS source's name, and `/proc/fs/nfsfs/volumes` is parsed only in a unit test, from a sample written
without such a file at hand. The btrfs rule has not run.
