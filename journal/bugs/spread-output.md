# A spread worker's output came late, torn or not at all

A model tester found or took up these faults in [spreading](../decisions/spreading-workers.md), before its first release. The tests are in `spread.streams`, but for the keyring's.
The packet pipes under "Records were torn" have been deleted; [the last part](#making-each-call-on-the-real-file) says what replaced them.
[Locks and copied descriptors](spread-locks-and-copies.md) were mended later, and [the calls made faster](../decisions/polling-for-forwarded-calls.md).

## A call overtook the output
A worker wrote a result to a forwarded file and then called `semop`. Its master found the file short. If the master then killed the worker's group, 95,200 of 300,000 bytes never came.

The host's agent now holds a guest's call, if it can announce anything, until a `Sync` has followed the output to the stand-in and come back. It finds the guest by the caller's cgroup, so children count too.
One `poll` of an epoll and an eventfd, which it shares with the runner, tells it that nothing was written, so a silent worker pays no round trip. We did not time a call that does wait.

The stand-in answers even if a pipe is full. Otherwise a master that reads only after the `semop` would hang, whenever another thread of the worker had filled that pipe. A thread that is killed or stopped as it waits gives its call up.

## Records were torn
Linux keeps a write of any size to a regular file whole. Pieces of 4,096 bytes mixed up three workers' traces of 6,240 bytes in their common standard output.

The pipe for a regular file is now in packet mode, so a short packet ends a write. So does the last packet in a pipe that was never full. The runner keeps other pages for up to a second, or 512 KB.
We first took "never full" from one look at the pipe, which still tore 14 of 1,464 records: a writer that has been woken may not have run yet. Packets are now counted since the pipe was last empty.
On a busy machine, 100,000 short lines took 1.09 s against 0.89 s before, and 40 MB in large writes 0.52 s against 1.25 s, in one run each.

| Rejected without being built | Why |
|---|---|
| A memfd in place of the pipe | Nothing would slow a fast writer, and its seeks would succeed but do the wrong thing. |
| A `SOCK_SEQPACKET` socket | A large write fails, and so does opening `/dev/stdout`. |
| For a worker that polls shared input, a copy by `tee` that is consumed later | Two readers could get the same bytes, and a terminal has no `tee`. This stays a known issue. |

## Root's log kept workers at home
A job that root started with `>> log`, and that then changed its user, was not spread, since the user could not open the log again. Such a file is now forwarded.

## A worker had its agent's keyring
An ordinary user's worker could read a key in the session keyring of whoever had started the agent. Each guest now gets a new one. The test is in `spread.placing`.

## Making each call on the real file
Four faults remained: a file or segment could announce output that had not arrived, a `poll` took input, a write of over 512 KB was split, and a file was a pipe.
The last also changed answers: gfortran buffers a file but not a pipe, so a log with both standard streams came out in another order. One rule ends them: a call returns only after the stand-in has made it.

| Way to catch the call | Verdict |
|---|---|
| FUSE for everything | Not built. A FUSE file cannot be a FIFO, so gfortran would buffer its answers to a master. Nor can a server have an interrupted call restarted. |
| The seccomp filter, for every descriptor | Not built. Every read of a data file would visit the tracer. |
| FUSE, with seeks inferred from the offsets of writes | Not built. A seek to the offset that the local kernel already has is invisible, and a header would land in the wrong place. |
| **FUSE for regular files; the filter, by descriptor number, for pipes and `lseek`** | Chosen. |

- **Large writes.** The kernel splits them. The runner reads the whole size from `/proc/TID/syscall`, and the stand-in collects the pieces for one call.
- **Pipes.** The runner copies a held write from the worker's memory, and answers after a round trip. A write that must wait for its reader goes on into the local pipe, where signals work as usual.
- **EINTR.** A handler can end a wait in the filter, and stdio would then drop its buffer. Only a tracer can restart the call, so a process is traced from its first handler without `SA_RESTART`. That costs it remote execution, which we did not measure.
- **Polls.** We had rejected `tee`, since two readers could get the same bytes. With reads held that is no longer so: the copy only wakes the poller, and is removed before its read.
- **Kills.** Nothing can kill a thread whose FUSE request has been read. The runner looks for a pending SIGKILL, and ends all requests once the stand-in is dead.

A filter sees only a descriptor's number, and cannot be changed later. So a pipe at a copied number keeps the older, weaker rules, and `lseek` there fails. Input that is taken and left unread now fails the worker.

One worker, on three cores of a machine at a load of 100 to 220, one run each:

| Writes | Before | Now | `--fast-pipes` |
|---|---|---|---|
| 20,000 of 40 bytes to a file | 0.15 s | 9.4 s | |
| 10,000 of 4 KB to a file | 0.33 s | 5.5 s | |
| 40 of 1 MB to a file | 0.32 s | 0.40 s | |
| 20,000 of 40 bytes to a pipe | 0.10 s | 6.7 s | 0.14 s |
| 10,000 of 4 KB to a pipe | 0.57 s | 5.4 s | 0.67 s |

That is 0.3 to 0.55 ms for each call, which wakes eight or nine processes in turn. A connection from the runner straight to the stand-in would save four of those.

## A group's signal had no sender
The guest's group has no id inside the node, so the agent's relay cannot name it. The runner now starts a relay of its own and puts it in the group. The agent lends it the sender's pid, so that two relays never need that at once.
A sender that runs on the same node has the pid itself, and its signal still shows 0.

## A forwarded file's `flock` excluded nobody
A model tester compared 129 jobs with the kernel, and then read the FUSE server. It refuses record locks, but `flock` never reaches it, so the worker's kernel locks the FUSE file alone. The earlier pipes had the same fault.
Refusing it would break a worker that locks a standard output which all workers share, where the lock always succeeds on one machine too. The stand-in should take the lock, in a wait that a signal can end, as it [now does](spread-locks-and-copies.md).
glibc's `aio_write` falls back to `write` when `pwrite` gives ESPIPE, so its offset is ignored in silence.

The tester also timed 20,000 writes of 40 bytes, three times each, on four cores of a busy guest. Those to a file went from 0.12 s to 9.7-14.7 s, and those to a pipe from 0.09 s to 7.3-8.0 s, or 0.09 s with `--fast-pipes`.
Writes to the worker's own file went from 0.08 to 0.39 s if its standard error was a pipe, since the filter then holds descriptor 1 too. The cores were mostly idle, so the cost is in wake-ups.
