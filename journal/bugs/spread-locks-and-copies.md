# A spread worker's locks excluded nobody, and copied descriptors kept the weak rules

After [each call was made on the real file](spread-output.md), a model tester still found these faults. The tests are in `spread.streams`.

- `flock` on a forwarded file locked only the runner's FUSE file. Record locks failed.
- `pread` and `pwrite` gave ESPIPE, and glibc's `aio_write` then wrote at the wrong offset.
- A pipe that the worker had copied with `dup`, or opened as `/dev/stdout`, got its bytes late. A `poll` of copied input took other readers' bytes.

## Locks
The kernel brings every lock on a FUSE file to its server, whatever the descriptor. The stand-in now takes it on the real file.

- `flock` and `F_OFD_SETLK` belong to an open file, and the stand-in has that very one.
- Other record locks belong to a process. If the stand-in took them as its own, a worker would not exclude its children. So it opens the file again for each process, and locks that.
  The price is that `F_GETLK` shows no pid, and that no deadlock is detected.
- The stand-in must go on passing signals, so it tries a contended lock again after 1 to 32 ms. Trying from the runner would have cost 900 waiting workers 28,000 round trips a second.
  FUSE_INTERRUPT ends the wait, and the kernel itself restarts an interrupted lock under `SA_RESTART`.
- We first took the range from the FUSE request. The comparison with the kernel showed `lockf` locking bytes 0 to 2 in place of 100 to 102, since a stream's local offset is always 0. The runner now reads the caller's own `struct flock`.
  A range that counts backwards from the offset still fails, in the worker's kernel.
- `close` does not wait for FUSE_RELEASE. So once a worker has locked an open file, its next announcement waits until the stand-in has seen all its requests.
- Releasing record locks needs FUSE_FLUSH, so closing any copy now waits for the runner. The warden used to copy a frozen thread's descriptor, which could have made the agent wait for itself. We saw that by reading, and it now copies only sockets.
  The first version of that change allocated memory, which the warden may not do, so a blocked write returned short after a freeze. The warden's own tests had passed.

## Copied descriptors
A filter sees only a descriptor's number, and cannot be changed later.

| Option | Verdict |
|---|---|
| **Hold the call on every descriptor, and let the tracer look at the file** | Chosen for pipes. A 40-byte write to the worker's own file takes 17 to 19 µs in place of 2, and one of 1 MB 380 to 460 µs in place of 350. |
| Add a filter at each `dup` | Not built. A process can have only one listener, and needs `no_new_privs` for a new filter. |
| Step through every call after a `dup` | Not built. A shell copies its output for each redirection, and `open` makes copies too. |
| Hold `lseek` on every descriptor too | Not built. A handler could then give EINTR to a seek in a data file, so every worker with a log and such a handler would have to be traced. [They now are](spread-handler-breaks-pread.md), so only the cost to each seek still speaks against it. |

So `lseek`, `pread` and `pwrite` are held only at the inherited numbers, and fail with ESPIPE elsewhere. Unlike a late write, that is loud, except in `aio_write`. It is the known issue `spread-file-lacks-calls`.
The runner copies their buffers with `process_vm_readv` and `process_vm_writev`, which wait for a segment's pages. It passes no signal on meanwhile, which is why a pipe's writes do not use them.

## What stays open
- **A write that must wait for its reader** (`spread-pipe-comes-late`). A thread that the filter holds can be neither interrupted nor frozen, so such a write waits in the local pipe, and returns when its last page is there. `sendfile` and `splice` go the same way.
- **A polled terminal** (`spread-polled-terminal-is-read`). It has no `tee`. Made-up bytes could wake the poller, but a read that already sleeps would get them.
- **A group's signal from the worker's own node** (`spread-signal-has-no-sender`). The kernel sets `si_pid` from the sending process, and the pid is in use, so no relay can have it. `rt_sigqueueinfo` can name a sender, but not with `SI_USER`.
- **The stand-in shows** (`spread-stand-in-shows`). It could repeat the worker's `setpgid`, but its witness and the agent's record of its group would have to follow. Nothing lets a process report another's times to `wait4`. We built neither.
