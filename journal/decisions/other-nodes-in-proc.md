# Another node's process in /proc

## Problem
A watchdog takes a lock holder's pid from `GETPID` or a file, and runs `ps -p PID` or looks at `/proc/PID`. The node's
kernel knows only its own processes, so the watchdog broke the lock of a live one. A message was not enough: `ps` names
no path, and got none.

## Options
| Option | Verdict |
|---|---|
| FUSE over /proc | Every program would be covered, but every local look would pay, and `/proc/self/fd` must stay the kernel's. Not built. |
| A placeholder process on each node for each remote pid | It would have to die at the right moment on every node. Not built. |
| The shim makes up each result | A second `stat`, `opendir` and `access`, with their permission rules. Not built. |
| **After ENOENT, the agents copy the folder, and the shim repeats the call in the copy** | Chosen. The kernel does the rest, and a call that succeeds pays nothing. |

Every look asks again, so no cache can be stale. The answer follows the node's pending undo, as that of `kill` does.
A look took 3 to 4.5 ms on a loaded machine, with the run folder on a disk.

- `ps` takes the user from the folder's owner, so the copy must belong to that user, and root then writes into it. Hence
  the root-only source and the read-only mount.
- Root reads `stat`, so the addresses that Linux hides from other users are set to 0.
- Reading `cmdline` takes the program's memory lock, so it is done off the loop.

## The listing
procps 4.0.2 lists all of /proc even for `-p`. Listing the whole cluster would ask a thousand nodes for each `ps`, and
would turn a node's `pkill worker` on all of them. So `readdir` adds only the live remote pids that appear in the program's
arguments. `ps -e | grep PID` is still wrong.

## Static programs
The filter now reports an executable's `open`, `access` and `readlink`. A signal can end the wait in the filter, and the
tracer must tell that from an `open` of a FIFO that really slept. Only a stop at the call's entry does so. With that stop for
every `open`, one took 150 to 176 µs against 2.6 before (a static `stat` takes the same). So the tracer first looks the path up
with `RESOLVE_CACHED`, which cannot wait for a FUSE server, and lets a plain file or folder through: 27 to 30 µs, in a run where `stat` took 57 to 80.
