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
  while a dying node waits for the tracer. Waiters looked for the owner with `kill(tid, 0)`, but
  `pthread_mutex_trylock` makes no call, and gave EBUSY for ever. Nothing could mark the mutex of a machine that dies,
  so it is now refused: the tracer turns the branch of `pthread_mutexattr_setrobust` that sets the flag into a system
  call, and a process gets robust mutexes or segments. Refusing `shmat` to every program that merely links that function
  was simpler, and would have refused the conformance suite.

## Whom to trace, and from when
`SECCOMP_RET_TRACE` needs a tracer beforehand, so it would mean tracing everything. A notification can summon one, but
a signal can interrupt that first wait, and `ftok` comes before any System V call. Every libc calls
`arch_prctl(ARCH_SET_FS)` as it starts, after the loader has mapped the shim and before any handler exists. The filter
notifies on that, and the tracer decides there. Programs that it cannot judge are attached at their first call.

At first a static program was traced from its start only if its code had a System V call or `ftok`. The others had
silent gaps: `kill` to another node gave ESRCH, `getppid` gave 0, and `wait` did not wait for the child's undo. Once
tracing became cheap, every static program was traced from its start.

There is one tracer for each `keyspan run`, not one in the agent: it runs on the job's cores, and a stuck one harms one
job. It stays root, or set-user-ID programs would lose their privileges under it.

## Stopping only for the calls that matter
A traced thread stopped twice at every system call: `getpid` took 134 µs against 0.2 with idle cores, where each stop
costs two wake-ups.

| Option | Verdict |
|---|---|
| A second filter with `SECCOMP_RET_TRACE`, in traced programs only | It needs `no_new_privs`, which breaks any set-user-ID program started later, and it outlives exec. Not built. |
| Syscall user dispatch | It selects by address only, and forces a SIGSYS. Not built. |
| Breakpoints at every call site that matters | It needs the number at each site, which Go and musl pass in a variable. Not built. |
| **The one filter reports those calls when they come from an executable's addresses** | Chosen (5f2839c). |

A filter has no state for a process, but it sees the instruction pointer. The kernel loads executables below 4 GB or
from 0x5555..., and libraries elsewhere. So the shared libc pays nothing, and the same rule catches an inline `mprotect`,
`execve` or `futex` of a dynamic program, which had been silent differences. The filter tests the number before the
address, or the kernel could no longer skip it for other calls. Rare calls that the shim replaces whole (`kill`,
`getppid`, `MADV_REMOVE`) are reported from anywhere unless they carry the shim's mark.

The tracer answers a report with "restart" and interrupts the thread, and the visit starts from that stop. A
position-independent static program lies among the libraries, so it still stops at every call.

- **The price is `read`.** A static reader must not see the end of a pipe before the writer's undo, so every static
  program's `read` is reported: 12 µs against 0.3. A Go program that makes no System V call, with 8 busy sockets, went
  from 0.34 to 0.69 s. The same program with `semop` in it went from 3.9 to 1.0 s (one run each).
- **A wait in the filter can be interrupted**, and the tracer cannot tell that from an interrupted `read`. The first rule
  was "restart unless the file can block". It gave 6 false EINTRs in 3,000 reads of a pipe that had data. The tracer now
  polls the descriptor.
- **A pipe's `read` took five stops.** Letting it run with the interrupt already pending takes two: it finishes at once,
  or comes back without effect (3044bf5).

## No stop at all
The filter made a static `semop` worse: 715 µs against 36 through the shim, where stepping had taken about 500. It had
added a third hop, and a thread that takes that long between calls probably never lets the agent poll.

So the first visit now replaces the site's `mov $NUMBER, %eax` with a jump into the resident shim (11eed58): 30 µs
against 35. The few instructions in between go in the unused end of the last page of code. A page of their own, below
2 GB, could have taken an address at which an old program attaches its segment.

This holds only while the process has one thread, and the tracer puts the bytes back before a second one runs. That
removes three problems: changing code under a running thread, `pthread_cancel` unwinding frames that libc cannot find,
and a second thread taking a signal that was meant for the first.

A threaded static program still stops. The tracer now polls for 300 µs after a stop, while the machine has a spare core.
In alternating runs that took its `semop` from 314 to 120 µs, and a pipe's `write` and `read` from 102 to 46.

The shortcut first had thread-local variables of its own, so it fetched a second slot, and
`no_descriptor_left_after_the_first_call` failed. It now shares them with that thread's visits.

## ftok
A static `ftok` is only a `stat`. The tracer recognises it by its frame and two shifts after the return address, and has
the shim make that one call. musl's `stat` has a frame of its own, so its `ftok` went unseen until a test was built with
musl. [ftok.md](ftok.md) has the key itself.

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
- The mark by which the shim's own calls pass the filter was a constant in `r9`. It stayed there, so a handler that ran
  as the shim's `kill` returned made its inline `semget` on the node's own kernel. The mark now has the address of its
  instruction in it.
- A child of `fork` got the tracer's list of stacks as it was when the fork was reported. Other threads had mapped more
  since the copy, so the child was killed for having "unmapped" one. Each mapping now has a stamp, which the tracer looks
  for in the child.

- An inline `execve` gave -512. A signal that arrived during its visit ended the wait in the filter, and the visit after a
  failed exec handed that restart code back as a result. Repeating the call is not enough, since each visit invites
  another signal, so the exec now carries the mark. Calls with six arguments cannot, nor can `clone`, whose child would keep it.
  `tests/clients/pestered.c` makes the reported calls under signals; no other gave a wrong result.

## Making the filter
libseccomp compiled two filters at every `keyspan run`, and a few instructions written by hand chose between them.

| Median of 21, on a busy machine | Instructions | To make | To load |
|---|---|---|---|
| libseccomp, twice | 221 | 371 µs | 539 µs |
| **Straight from the table of routes** (fd3eebe) | 193 | 24 µs | 418 µs |

That is 3% of a 16 ms start, and would not have been worth a build step. But libseccomp could not test the new mark either,
and without it there is nothing left to cache.

## Under faults
`tests/faults/traced_test.py` runs the recorded load as a static program, with shortcuts, and as a position-independent one,
which stops at every call, and as a dynamic one with [suspect code](inline-calls.md). Two crashes, an outage that freezes every node, and a cut broke no promise on the first run.

## A signal for the process group
`keyspan run` and its program share a group, and nothing in a signal says whether it was for the group, so the program
got it twice. A third member that blocks everything is now asked whether it has the signal too.

## Cost of the first design
At a load of about 80 on 32 cores, a static `semop` took 217 µs against 117 µs through the shim, and any other system
call 25 µs against 0.2. Untraced programs pay too, because each start waits for the tracer to be scheduled. In one run
each, against a build from before the tracer and half an hour of other changes, starting `/bin/true` from a shell took
3.1 ms against 1.3, and `keyspan run -- true`, which also forks two helpers, 23 ms against 11.
