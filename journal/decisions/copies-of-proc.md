# Serving other nodes' `/proc/PID` through FUSE

**The problem.** The copies were plain files, which neither change nor die. The shim [renewed them at each read that it could see](../bugs/proc-descriptor-stale.md), with a case for each of `read`, `pread`, `readv`, `sendfile`, `splice`, `lseek`, `fdopen` and `stat`, and a listing of the descriptors as each program started.
libc's `stdin` still read a dead process as alive, an inherited descriptor first gave an old text, and shared offsets parted.

| Option | Verdict |
|---|---|
| A private file for each `open`, rewritten in place | It mends the offsets, but not `stdin`. Not built. |
| Swap `stdin` for a stream of the shim's | One more case, and C++'s `cin` keeps the old one. Not built. |
| Refuse a copy that is inherited or duplicated | That ends `grep State </proc/PID/status`, which is right. |
| **A FUSE file system** | Chosen. The kernel keeps the offsets, and every read reaches the agent. |

The shim still turns a path in `/proc` into one in `/run/keyspan/copies`, after asking for a snapshot. The agent keeps the last 512 in memory, and answers lookups from them (`host/agent/copies_folder`).
A read from a file's start asks the process's node again, and the open file keeps that text, as Linux's does. The id of each file holds its process's pid and time of birth, so the agent keeps nothing for it, and a reused pid gives ESRCH.

It is not a `fuse::Mount`, which has one folder of fixed files. It takes from [`/proc/sysvipc`](../bugs/script-misses-listing.md) the two sizes by which a splice is refused, the way to let a killed reader go, and the socket by which each run gets the connection.

**Cost.** One more mount for each `keyspan run`, and two more descriptors in the agent. Opening and reading a file takes two round trips, as before. Open files' texts take at most 64 MB; beyond that the oldest is dropped, and its next read gets part of a newer text.
A static program that makes no System V call is no longer looked at as it reads.

**Tests.** Four expected failures of `clients.identities` became plain tests, and `test_a_reader_of_a_silent_nodes_process_can_be_killed` is new.
