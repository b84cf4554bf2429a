# Hunting unlisted differences

## Problem
The conformance suite and the differential tester both follow one checklist, so they share its blind spots. The
compatibility page claimed to list every difference. This is a search for those that it did not.

## Method
1. Read the shim, the tracer and the pager, and note each assumption: "libc makes no such call", "a space has one
   process", "nobody sees this byte".
2. Write the smallest program that breaks it. Run it on the bare kernel, then on three nodes, dynamic and static.
3. Run the whole suite in builds that its authors had not tried.

The first batch had 50 probes, and 24 failed on the cluster as dynamic programs. Reading predicted nearly all of them.
None was in the replicated state machines: all were where a program meets the shim or the pager.

## Wrong answers that were found
| What | Cause | Now |
|---|---|---|
| `remap_file_pages` read zeros | The kernel makes a new mapping, with no userfaultfd event | Refused |
| Processes made with `CLONE_VM` got each other's results | They share the thread-local hint to a seat, which was read twice | Read once |
| Such a process, or an orphan of a bare `fork`, slept on a futex for ever | The search for sleepers knew only each space's owner | `pager/address_spaces/residents.h` |
| A reader saw 0 in a buffer that `GETALL` was filling with 1 | The test for a writable page spoiled one byte | `MADV_POPULATE_WRITE` |
| `pthread_join` hung for a thread with its stack in a segment | An exiting thread's fault is not served, so its id is not cleared | Refused |
| `ftok` from `dlsym` on libc's handle gave the machine's own key | Preloading does not win that search | `shim/loader/libc_symbols.cpp` |
| `shm_nattch` after `posix_madvise`, `mlock2` or `mbind` | No wrapper | Wrapped and routed |
| `shm_nattch` after `MADV_RANDOM` or `MADV_NORMAL` on a part | An attachment starts with `MADV_RANDOM` | The two are exchanged |
| `shm_lpid` after `_Fork`, `clone` or a `shmdt` by a `CLONE_VM` child | The pager never learnt the child's pid | Wrapped; the door notes its caller |
| `SHM_LOCK` past `RLIMIT_MEMLOCK` succeeded | Only a limit of zero was checked | The shim adds up |
| `pthread_mutex_trylock` gave EBUSY for a dead owner, with a static Red Hat glibc | Only Debian's `setrobust` was recognised | Both are |
| `kill(pid, 0)` with no free descriptor, `getpgid` and `getsid` said that a living process was dead | They fell back to the local kernel | A message; EPERM |
| `MADV_REMOVE` cleared a locked attachment | The shim does that call's work, and did not check | EINVAL |
| `ftok` in a library that a static program loads gave the machine's own key | The filter does not report a library's `stat` | A message |
| Root could open `/proc/sys/kernel/msgmni` for writing, which would change no limit | The stand-in was mounted writable | Read-only |

Four more were loud, but broke programs that work on Linux:

- `fopen(NULL)` crashed in the wrapper, where libc gives EFAULT.
- `shmat` at an address just found with `mmap` and `munmap` gave EINVAL, because the first call put Keyspan's own
  mappings in that hole. They now have an area of their own.
- A static program that forked while other threads made their first calls had its child killed. The tracer believed
  that the child had stacks that were mapped after the fork.
- Under Valgrind or with `LD_AUDIT`, a process got both the resident shim and the preloaded one, which took each other's
  slots. With `LD_AUDIT` the tracer now waits for the loader; otherwise the resident shim refuses to map the other.

## Choices
**Testing a page for writing.** `FUTEX_WAKE_OP` can add zero to a word, but its fault does not wait for a userfaultfd, so
it was not built. `MADV_POPULATE_WRITE` took 0.65 µs against 0.21 for the spoiling call, on a busy machine. It is paid only
for a result outside the caller's current stack page.

**libc's symbols.** Patching libc's code would need writable text. Changing values in its symbol table needs only the
table's pages. Done in a constructor, it took the median start of `/bin/true` from 772 to 863 µs (1,500 runs each,
interleaved). So it waits for the first `dlopen`, without which no search can start at libc. That wrapper must end in a jump,
or the loader takes the shim for the caller; a case checks this.

**Processes that share memory.** Sending every `CLONE_VM` to the tracer would have slowed those programs, and missed the child of an
inline `fork`. Refusing it would have broken programs that work. Instead the node's processes are listed at each search,
and each new one is compared once with each space.

**`SHM_LOCK`.** A sum for each user across shards would need the census that creation uses. The flag holds no memory, so
nothing is lost by trusting the shim with the sum. Two locks at once could both pass, so the shim now counts again after
it has set the flag. If the sum is too high it clears the flag, waits a random time and starts over. Failing at once would often
fail both, where Linux fails one. The loser's flag shows for a moment, and its message says so.

**Libraries of static programs.** Tracing every call of a static program from its first `dlopen` would give the right key,
but old ones load libraries for `getpwuid` and host names, and would all slow down. So it is a message, and not for glibc's.

**`getpgrp` of 0.** As a key that is `IPC_PRIVATE`. A made-up id has to match `tcgetpgrp` and the raw `ioctl`, or shells stop
themselves, so all of them are translated (`shim/process/groups.cpp`). Only the last of these ids was built:

| Id | Verdict |
|---|---|
| A constant, as for `getppid` | Every job would have one key, and a shell in the background would believe that it had the terminal. |
| The pid of the run's first process | bash would take itself for a leader, make no group, and fail to take the terminal back. |
| One from a range of 2²⁹, by the machine's own id for the group plus an offset from its boot id | The tracer works it out with no state. Two runs from one script agree, as on Linux. Two machines collide once in 2²⁹. |

A static program's wait cannot be made in the shim, where signals are blocked. The tracer changes its argument to 0 on the way
in, and puts it back on the way out.

The test then found an older fault: 16 of 594 runs died of a signal that nobody had sent. Two `killpg` calls in quick succession
left one pending signal at the witness and two at `keyspan run`, which took the second for its own and passed it on. It now
notes whether the next is already pending when the witness answers.

**`/proc/PID` of another node's process.** It was labelled Outside, since it changes no System V result. But the pid comes from
`GETPID`, and a program that takes the holder for dead breaks a lock with no word. It was relabelled Silent, and then
its common forms got a message. After ENOENT on `/proc/PID`, the shim asks the pid's node as `kill(pid, 0)` does, and speaks
only if the process lives, so a check of a holder that really died stays quiet. A call that succeeds gains a wrapper and a
comparison, and no system call. The answer itself is still wrong. Making up a folder was not tried: a program that finds it
goes on to read `stat` or `cmdline`, which would have to be fetched too. A static program is covered only at `stat`, where it
already stops. `sched_getaffinity` was left out because libc has two versions of it with different arguments. `ps` lists the
folder and names no pid, so it stays Silent.

## What held
Each of these passed when first tried:

- `MREMAP_DONTUNMAP`, moving and locking a read-only attachment, every harmless `madvise`, `msync`, `mlockall`
- `recvmsg`, `readv`, `preadv` and `vmsplice` on contended pages; a signal stack in a contended segment
- calls from a `vfork` child, exec from another thread, `pthread_exit` of the main thread, a core dump
- limits of zero on signals, file size, processes and locked memory
- store buffering, message passing, an unaligned atomic across two pages, reader-writer locks
- System V calls through `dlmopen`, and under `strace`, `gdb`, `fakeroot`, `-pg` and ThreadSanitizer
- 17 kinds of call, 60 times each, made on one node the moment that a pipe showed an exit or an exec on another. This
  was tried only after homes had begun to ask the holders' nodes, so it is not known how often it would have failed before.
- the suite with `ulimit -s unlimited`, as a static position-independent program, and linked to glibc 2.17's symbols

Linked statically to glibc 2.12 and 2.17, the suite differed from the bare kernel only in the two robust mutex cases. Without
the shim it differed in one: `ipcs` then lists only what its user may read.

A wrong guess: the first probe for a thread's stack in a segment passed 300 rounds with other nodes reading the page, and
the risk looked theoretical. With another thread calling `semop`, which write-protects every written page, it hung in the
first round.

Not judged: raising `msg_qbytes` above `msgmnb`, because root had no `CAP_SYS_RESOURCE` on the test machine.

## What remains
- A `FUTEX_WAKE` from a hidden `syscall` instruction. [A later entry](../decisions/hidden-calls.md) says why, and covers the hidden split and
  the robust mutex of an unknown libc.
- `getppid` is the same for every job, and `/proc` shows no other node's processes, with a message only for some ways to look.
- A static shell under an sshd that lacks Keyspan's library and [finds no rc script](../decisions/ssh-logins.md).
