# Serving static programs and inline calls

## Problem
A static program, a set-user-ID one, or an inline `syscall` instruction never meets the preloaded shim. Their calls
gave ENOSYS. They need more than the twelve calls: the shim also guards O_DIRECT reads, `mprotect`, `fork`, `wait`,
`kill` and `ftok`.

## Who does the work
| Option | Verdict |
|---|---|
| Seccomp notification, answered by the agent | Known to be inexact: 14 lost results or 444 false EINTRs in 50,000 calls under signals. Not built. |
| A tracer makes the call for the program, and injects `mmap` and `ioctl` for `shmat` | Exact, but a second copy of every rule in the shim: sleeping, signals, credentials, bouncing. Not built. |
| A SIGSYS handler in the program | A thread that blocks SIGSYS is killed. Not built. |
| **The tracer sends the thread into the shim's own code** | Chosen. |

The shim's sources are linked a second time, without libc, into a 25 KB position-independent image that needs no
relocation. The tracer copies it into the program. At a system call's entry stop it saves the registers, blocks
signals, and starts the thread in that image; a marked call brings it back, and the registers are restored with the
result. A program that has the shim already enters that copy, because two would each claim the process's slots.

The visit runs on a stack of its own, since a Go program has only a few hundred bytes to spare. Handlers run only after
it, at the program's own instruction, so `longjmp` and cancellation see an ordinary system call.

On its first run the static conformance suite passed 183 of 185 cases. The two failures:

- **Real-time signals changed order.** The shim takes a signal to learn of it, and one put back queues last. Now the
  tracer sends a signal that nobody uses, and swaps in the taken one at its delivery stop.
- **Robust mutexes.** The guess was that glibc refuses them if `set_robust_list` fails. Debian's has that check
  compiled out. Marking the mutex from the tracer at the owner's exit was rejected: the tracer would wait for a page
  while a dying node waits for the tracer. Waiters now look for the owner with `kill(tid, 0)`, which crosses nodes.

## Whom to trace, and from when
`SECCOMP_RET_TRACE` needs a tracer beforehand, so it would mean tracing everything. A notification can summon one, but
a signal can interrupt that first wait, and `ftok` comes before any System V call. Every libc calls
`arch_prctl(ARCH_SET_FS)` as it starts, after the loader has mapped the shim and before any handler exists. The filter
notifies on that, and the tracer decides there. Programs that it cannot judge are attached at their first call.

A second filter, to stop only the calls of interest, needs `no_new_privs` and outlives exec. So a traced thread stops
at every system call. Patching call sites would remove that cost, and was not tried.

There is one tracer for each `keyspan run`, not one in the agent: it runs on the job's cores, and a stuck one harms one
job. It stays root, or set-user-ID programs would lose their privileges under it.

## ftok
A static `ftok` is only a `stat`. The tracer recognises glibc's by its frame and two shifts after the return address,
and changes the device number in that one result. Without this, static and dynamic programs got different keys.

The device cannot be part of the key, so equal inode numbers on two file systems collide. Mixing in the mount point,
the file's name or the file system's type would each give one shared file two keys in some ordinary set-up, which is
worse. A process that meets both files is warned.

A later look found where collisions are likely and splitting is not: tmpfs numbers its inodes from 1, and every ext4 root
is inode 2. Those now mix in a hash of the mount point, unless `/var/lib/nfs/etab` exports it. The type and source of a
network file system were turned down again: a head node that serves `/home` sees ext4 where its clients see NFS, and a
master there would get other keys than its workers.

## Reads that the shim cannot see
An inline O_DIRECT read into a segment lost data without a word. Options:

| Option | Verdict |
|---|---|
| The agent waits until no thread is inside a read | A look at every thread for each page that leaves. Not built. |
| Trace from any O_DIRECT open | Slows `dd` and databases that have no segment. Not built. |
| **Trace a process that has both such a file and a segment** | Chosen. The filter reports the open, and the shim looks at the descriptors after `shmat`. |

The filter's wait can be interrupted, so the shim repeats an O_DIRECT `open` that gives EINTR. One thread's open can still
slip past another's first `shmat` if the two overlap. FUSE hides `direct_io` from the reader, so every read from FUSE into a
segment goes through a private buffer. `VmPin` was not used: it says neither which pages are pinned nor counts every
driver's, and any MPI job on InfiniBand would be warned.

## What went wrong
- Including `<functional>` in a header turned a local `bind(...)` into `std::bind`, and the shim was silently not
  mounted. The conformance cases that were run still passed, on the tracer alone.
- The shim summons the tracer for an O_DIRECT `fread` by making a bare System V call. Made from the shim's own code,
  which the tracer skips, it restarted for ever. It now goes through libc.
- A later static run hung in `a_signal_prefers_the_sleeping_main_thread`. Linux had woken the main thread, but any thread
  that leaves a ptrace stop looks at the process's pending signals, and the sender took it. The tracer now passes such a
  signal back: 2 of 100 runs failed before, and none of 500 after.

## A signal for the process group
`keyspan run` and its program share a group, and nothing in a signal says whether it was for the group, so the program
got it twice. A third member that blocks everything is now asked whether it has the signal too.

## Cost
At a load of about 80 on 32 cores, a static `semop` took 217 µs against 117 µs through the shim, and any other system
call 25 µs against 0.2. Untraced programs pay too, because each start waits for the tracer to be scheduled. In one run
each, against a build from before the tracer and half an hour of other changes, starting `/bin/true` from a shell took
3.1 ms against 1.3, and `keyspan run -- true`, which also forks two helpers, 23 ms against 11.
