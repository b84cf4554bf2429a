# Why each difference from Linux remains

The manual's [compatibility](../../docs/compatibility.md) and [reference](../../docs/reference.md) pages say what a program can notice. This entry
keeps the reason for each case, and its exact conditions, as they stood for 0.4.0. Until then all of it was one page of the manual,
in which the few cases that can spoil a result were lost among a hundred that cannot.

| Kind | Meaning |
|---|---|
| Error | The call fails, or the program gets a signal or is ended |
| Message | The program's standard error says what happened |
| Allowed | Linux or POSIX allows this outcome too, though it may be rarer there |
| Slower | Only the time differs |
| Outside | It changes no System V call's result and no segment's contents |
| **Silent** | **A program can get an answer that Linux would not give, and is not told** |

## Which programs are served

Calls reach the cluster through a preloaded library, the shim, which covers libc's functions and `syscall(2)`.
Other programs are *traced*: a helper of `keyspan run` follows them with ptrace and steers their calls into the
same code. No call makes a private object in the local kernel.

| Program | Traced | Stops at |
|---|---|---|
| Dynamic | From the first call past libc that needs Keyspan, if it makes one | Those calls |
| Dynamic, with a shared library or generated code that makes calls by itself | From its first inline System V call, or once it has both a segment and [suspect code](#inline-calls-in-libraries-and-generated-code) | Every call |
| Static, at a fixed address, as `-static` and Go make it | From its start | The calls that may need Keyspan |
| Static and position-independent | From its start | Every call, if it has code for System V calls, `ftok` or `wait` |
| Dynamic without the shim: set-user-ID, started while real and effective ids differ, or started by `system` or `popen` with `LD_PRELOAD` removed | From its start | Every call |

The calls that may need Keyspan are System V's, `kill`, `getppid`, those for process groups, `wait`, `fork`, `exec`, `read`, `stat`, changes to
mappings, and shared futexes. While a static program at a fixed address has one thread, libc's `semop`, `semctl`,
`msgsnd` and `msgrcv` do not stop it either: Keyspan changes five bytes of each in memory. Children of `fork` stay
traced, and `exec` starts afresh.

| Case | Kind | What happens | Why |
|---|---|---|---|
| A traced program | Slower | A call at which it stops takes [about 7 to 120 µs more](../measurements/figures-of-0.3.0.md#costs-of-tracing-and-of-asking), and longer on a busy machine. Its accesses to a [hot page](pinning-hot-pages.md) move the page. | The tracer must run. |
| Debugging a traced program | Error | A debugger cannot attach, nor can the program trace its own `fork`, as LeakSanitizer does. Started under a debugger, it gets a message and ENOSYS from a System V call or an inline call that involves a segment, and a message and ESRCH from `kill` to another node. With both a segment and suspect code it exits with status 125, and the message names the code. | A thread has one tracer. |
| Valgrind, or an executable that names an audit library | Message | The loader says that the shim cannot be preloaded. The program is traced instead, and works. | Tracing has begun by then, and a process can have only one shim. |
| AddressSanitizer as a shared library | Error | It refuses to start. Set `ASAN_OPTIONS=verify_asan_link_order=0`. | The shim is loaded before it. |
| A program that has attached a segment | Slower | Its first `shmat` takes 1 to 4 ms more, or about 0.1 s for each library of 100 MB that is new to this `keyspan run`. Each later `dlopen` takes about 0.4 ms more. | The tracer inspects the code. |
| `mmap` with no address, of executable memory or of a `PROT_NONE` and `MAP_NORESERVE` reservation | Allowed | Lies above 0x658000000000, far from the libraries | The filter reports calls from there. |
| A signal for a traced process with several threads | Allowed | May go to another thread than Linux prefers. `SIGALRM`, `SIGTERM`, `SIGUSR1` and the like do go to a main thread that is in a System V call. | A thread that leaves a ptrace stop can take it first. |
| A signal as a traced thread's call starts | Allowed | The handler runs first, and the call then sleeps | The call had not reached the tracer. |
| A signal that a traced process ignores | Outside | Can cut short a long write to a pipe or a socket, which returns its count | The kernel wakes a traced thread for every signal. |
| An inline call of a dynamic program that is not yet traced | Error | One that may need Keyspan gives EINTR, with no effect, if a handler without `SA_RESTART` runs in the microseconds before the tracer takes it. So does `clone` with `CLONE_SYSVSEM` and without `CLONE_THREAD`. | A seccomp filter's wait can be interrupted. |
| A seccomp filter of the program's own with a listener | Error | EBUSY | Linux allows one listener for a process. |
| Root kills `keyspan-tracer` | Error | Traced programs are killed, and programs started under that `keyspan run` fail as they start | It looks at each new program. |
| An ssh session from which `keyspan` cannot be started, as under `ChrootDirectory` | Message | Is outside Keyspan, and has the machine's own objects | To refuse it could lock an administrator out. |
| An ssh session with a statically linked shell, from an sshd that lacks [`libkeyspan-sshd.so`](../../docs/install.md) because `ssh.service` did not start it | Message | The shell and its static children are outside Keyspan, and have the machine's own objects | None of them loads a library. The message comes from the session's rc script. |
| The same, if that sshd also finds no rc script: under `ChrootDirectory`, or after `/etc/ssh/sshrc` was deleted | **Silent** | The session is not told. `keyspan doctor` warns of the missing library. | No code of Keyspan's runs. |
| 32-bit programs | Error | They run until a System V call, which kills them with a message. Their `kill`, `/proc` and `ftok` know only their own node. A dynamic one's loader says that it has ignored `libkeyspan.so`, which is harmless. | Their calls and structures differ. |
| A library that is loaded with `dlmopen` | Message | It has a second libc. System V calls through that work, but its `ftok` gives a key that other nodes do not, and its robust mutexes are not refused. | The shim replaces the functions of one libc, also for `dlsym` on its handle and for `RTLD_DEEPBIND`. |
| A static program loads a library other than glibc's own | Message | `ftok` and `stat` in the library give this machine's device numbers, until it makes a System V call itself. The next call with a key says so. | The filter reports only the executable's `stat`. |
| A program that `cron`, `at`, systemd or another daemon outside `keyspan run` starts | Outside | Has the machine's own objects. Put `keyspan run` in its command line. | It is not on a node. |
| `shm_open`, `mq_open` and shared mappings of files | Outside | Each machine has its own, as without Keyspan, but [POSIX queues are apart](../bugs/posix-queues-not-the-machines.md) from those outside it. See [named semaphores](#named-semaphores-and-locks-in-devshm). | They are not System V IPC. |
| No agent, a pid outside the node's range, or a nested pid or IPC namespace; or a nested time namespace, on a node that has run a [key space](../../docs/jobs.md) | Error | The first System V call or `ftok` prints the cause and exits with status 125 | The pid might not be unique in the cluster, and its key space is unknown. |
| After `chroot` | Error | A thread that has already made a call goes on, with up to 100 ms added to each. For any other, and after a change of credentials, there is no agent, and `kill` to another node gives ESRCH and a message. | The agent is reached through `/run/keyspan`. Bind-mount it into the jail. |

A program may bring its own glibc, from 2.12 on. One with musl is traced. A container needs one bind mount:

    keyspan run -- apptainer exec --bind /run/keyspan IMAGE PROGRAM

It must share the node's pid and IPC namespaces, so `--pid`, `--ipc` and `--containall` do not work. With `--cleanenv`, add
`--env LD_PRELOAD=/run/keyspan/libkeyspan.so`, or the program is traced.

`LD_PRELOAD` is present in every program's environment, even after `env -i`.

### Inline calls in libraries and generated code

From a process's first `shmat` on, the tracer inspects its libraries and other executable memory before they run.
Code is *suspect* if it may, by a `syscall` instruction of its own, change a mapping, fork or use a shared futex. The
process then stops at every call, so those calls have their usual effects. On a busy machine that adds about 60 µs to any call, and 1 ms to a `semop`.

| Code | Suspect |
|---|---|
| A library | If it has such an instruction, or one whose call number cannot be read from the code before it |
| glibc, libgomp, libitm, liburing and the sanitizers' libraries | No. They make such calls on their own memory only. |
| Memory that `mmap` made executable or reserved with no address given, as PHP, Python's `ctypes` and Java do | No. The filter reports its calls, as it does an executable's. |
| Memory that `mprotect` made executable and read-only | If it has the instruction's two bytes, unless a harmless number is loaded just before |
| Other executable memory that is writable or shared, as Node.js makes, or a segment attached with `SHM_EXEC` | Yes |

Seen from outside Keyspan, `TracerPid` in `/proc/PID/status` shows whether a process is traced.

| Case | Kind | What happens | Why |
|---|---|---|---|
| A program hides a `syscall` instruction: inside another instruction, on an executable stack, or by writing `/proc/self/mem` | **Silent** | A `FUTEX_WAKE` made there counts only its own node's sleepers, and wakes the others only if the word has changed. System V calls and `kill` made there work, and `shm_nattch` counts a split. | Only the instruction's address tells it from libc's wakes, and a hook in the kernel would slow every call on the machine. Compilers emit none of these. |

## Keys from files

Under `keyspan run`, `stat` and its relatives, `nftw` and `fts_read` give each file system one device number on all
nodes. So a key from `ftok`, or from a program's own formula, is the same everywhere for one file.

| File system | Has one number with | Its number |
|---|---|---|
| Shared, such as NFS or Lustre | Any that has its source, or its mount point and its folder on the server. For NFS, also any with its server and volume. | The cluster's |
| Local, and exported by NFS | Clients that mount an export at its own path | The cluster's |
| Local, and mounted where the agent sees it | The one at that mount point on each machine | The cluster's. A disk keeps that of the first machine to ask, if it is free. |
| Local and private, such as a job's tmpfs or a container's root | No other | Made from the machine's number and its boot id |
| Pipes, sockets and memfds | | The kernel's |

`ftok` is libc's formula on that number, but the cluster also remembers each file, and changes the device's 8 bits
where the formula would go wrong. Two files of different file systems or machines get different keys. Two calls name
one file, and get one key, if the inode numbers are equal and so is one of these:

- the path, without links, unless the file system is private; for an NFS client, also the path on the server
- on a shared or private file system, the device number
- on a shared one, the file's time of birth or of last change
- on one machine, the device and the time of birth, so a hard link or a new name keeps the key

Local files of two machines are two files, unless both path and inode number are equal, as for `/` or on machines
made from one image. So make keys from a file on a shared file system.

In a static program the tracer knows the `ftok` of glibc 2.12, 2.17 and 2.36, and musl's. Another build, such as one for
x86-64-v3, counts as a formula of the program's own.

| Case | Kind | What happens | Why |
|---|---|---|---|
| Key values | Allowed | A key can differ from the one computed outside Keyspan, or before the whole cluster restarted | Device numbers change when Linux restarts too. |
| Two files get one key | Allowed | As on Linux, if their inode numbers end in the same 16 bits and they have one device number. Also past 256 file systems with such a file, and once `ftok` has seen about a million files. A key never changes. | A key has 8 bits for the device. Each shard remembers 1,024 files, and gives later ones libc's key. |
| A program's own formula, on local files of two machines with one mount point and inode number | Allowed | They get one key. If the inode's low 16 bits show in it, and the file is among the last four that the process passed to `stat` and can still be reached, the second program gets a message. `ftok` keeps them apart. | No formula gives every file its own key. `/` must have one key on all machines. |
| A program's own formula, on a file system that may have another number elsewhere | Message | Once a user has passed a file of it to `stat`, each of that user's processes on the node is told the first time that a key other than `ftok`'s finds no object. The agent's log names the mount. Such are: an exported one on its server; a shared one that is only like a known one, as with another server name and mount point; a layer of an overlay without `xino`; an unmounted btrfs subvolume; and any that is new past 16,384 names or after the loss of shard 0. | Nothing proves which file system it is. |
| `stat` by an inline instruction of a shared library | Message | Gives the kernel's number, unless the process stops at every call. The same message comes if such a library is loaded. The first get that finds no object waits for the [inspection](#inline-calls-in-libraries-and-generated-code). | The seccomp filter cannot tell that library from libc. |
| `ftok` cannot tell whether it has seen the file | Error | ENOTUNIQ, with a message. The name and inode number are those of a known file, nothing else above is equal, and one of the two is on a shared file system. Mount that at one path everywhere. | The other may be the same file, changed since. |
| `ftok` has no room to remember a file that may have another number elsewhere | Error | ENOSPC, with a message | Only the record could give it one key. |
| `ftok` after every copy of the file's shard was lost | Message | The key may differ from an earlier one | The record went with the shard. |
| `ftok` with no free descriptor | Error | EMFILE or ENOMEM | It opens the file, and asks the agent. |
| Device numbers elsewhere | Outside | `/proc`, `/sys`, `st_rdev` and `fts_children` have the kernel's. So can `stat` where there is no agent, under a debugger, and in a static position-independent program that does not stop at every call. Run tools that find a disk by `st_dev`, such as `grub-install`, outside Keyspan. | They describe the machine. |
| `stat` | Slower | Takes about twice as long, and stops a traced program. The first on each mount in a `keyspan run` asks the agent. | A second call finds the mount, since the kernel soon uses a device number again. |

## Ids and listings

| Case | Kind | What happens | Why |
|---|---|---|---|
| Ids | Allowed | `sequence * 262144 + slot`, and slots are not handed out in order | The slot names the object's shard. |
| `/proc/sysvipc` | Error | Only a dynamic program's `fopen` finds its files, as `ipcs` does. Others get ENOENT, and an `ipcs` without the shim then lists only what its user may read. | The kernel's would show its own objects. |
| Limits in `/proc/sys/kernel` | Error | They show the cluster's settings. Writing them, `shm_rmid_forced` or `*_next_id` gives EROFS. | All nodes must agree. |
| `shm_rss` and `shm_swp` of `SHM_INFO`, and those columns of `/proc/sysvipc/shm` | Allowed | `shm_rss` counts each page once if any node has had it, so it can include untouched pages that were read ahead. `shm_swp` is 0. | Linux too counts a whole huge page for one touch. A page that a node swaps out is still in memory at its shard. |
| `SHM_HUGETLB` | Error | ENOMEM, or EPERM without `CAP_IPC_LOCK`, as on a machine with no huge pages | Pages move 4 KB at a time. |
| `shmget` of more than the machines' memory | Allowed | [Gives ENOMEM](../bugs/huge-segment-granted.md) without `SHM_NORESERVE`, as on Linux. A page that [does not fit](../../docs/operate.md#memory) gives SIGBUS, as on a full tmpfs. Set `shmmax` or `shmall` for a bound. | Pages come lazily, from many machines. |
| `SHM_LOCK` | Outside | Sets `SHM_LOCKED`, but keeps no page in memory | Pages move between machines. |
| `SHM_LOCK` without `CAP_IPC_LOCK` | Error | ENOMEM can come sooner: `RLIMIT_MEMLOCK` counts the locked segments that the caller owns, whoever locked them, and those that other calls are just trying to lock | The home keeps only the flag. |
| Two `SHM_LOCK` calls at once, which together pass `RLIMIT_MEMLOCK` | Message | One gets ENOMEM, as on Linux. If its segment was shown as locked for a moment, it says so. | Each sets its flag, counts again, and steps back if the sum is too high. |
| `semmni`, `msgmni` or `shmmni` set above about 200,000 | Error | ENOSPC may come before the limit | Each of the 1,024 shards holds 256 objects of a kind. |
| Times in status structures | Allowed | From the wall clock of the object's home | There is no common clock. |
| User and group ids | Allowed | Compared as numbers. The effective group counts, as in POSIX, even after `setfsgid`. | They must mean the same on every machine. |

## The end of a process

A dead process's undo and detaches are in effect for anyone who has learned of its exit or exec, on any node and by
any route, such as a TCP connection that closes. Before an object's home gives an answer that an unreported end could
change, it asks the nodes that would know. GETNCNT and GETZCNT ask about stopped sleepers in the same way.

| Case | Kind | What happens | Why |
|---|---|---|---|
| A call whose answer a death or a stop could change | Slower | Takes [twice as long](../measurements/figures-of-0.3.0.md#costs-of-tracing-and-of-asking), and on a busy object a few round trips more. If a node that it must ask has crashed, it waits for the lease. While another process has SEM_UNDO adjustments there, these are: `semctl`'s reads; a `semop` that fails, times out, is interrupted, or could fail or be clamped if those adjustments were applied, as a post is after another's +1 with SEM_UNDO has been taken; and `SETVAL`, `IPC_RMID` and most `semop` calls if there are counted sleepers. So are the counts of sleepers, `ipcs`, and `IPC_STAT` of a segment that is attached or of a set on which a live process has used SEM_UNDO. `shmat`, and the first few `semop` calls on a shared counter, ask too, but wait for a crashed node only until it is suspected. Locking, unlocking and messages ask nobody. | The kernel closes a dead process's sockets without waiting for the cluster. |
| A call on a held SEM_UNDO lock, other than a lone take or the holder's unlock; or a `semctl` on its whole set | Slower | From another node, it may first recall the holder's permit, which takes as long as a call. The set then gives none for 32 locks. | The unlock may have returned already. |
| `GETPID` or `shm_lpid` names a process that has ended | **Silent** | The agent logs it if another node's use of the object may have come after that end, so that Linux might name the other. That takes two ends, or an end and a `shmdt` or `fork`, within a round trip of each other; or a busy semaphore on which several nodes have adjustments at once. | Nothing orders two ends, and a busy set asks nobody for the sake of the pid alone. |
| Two processes end or stop within a round trip, and a set's values depend on the order | **Silent** | The order is that in which the news reaches the home, and the agent logs it. An example is adjustments of +1 and -1 to a semaphore at 0. | The same. |
| A thread is killed or stopped from outside during a call that does not sleep | **Silent** | The call may take effect after others have seen the end or the stop, by as long as it takes to reach the home. So a post can appear late, and a `msgrcv` can take a message that was sent after the death. An agent logs most such changes to a set or a queue. *From outside* means SIGKILL or SIGSTOP from the kernel or from a process that is not under Keyspan, or another thread's crash. A program's `kill`, `exit` or `exec`, and a signal that the thread can catch, wait for the call, and count only if that takes over 1 s. | The call is already on its way, and the home cannot know which node to ask. |
| A call is overtaken six times while its home asks about ends | **Silent** | It goes ahead, and the agent logs that the answer may miss an end that came during the call. It takes ends, interrupts, or changes to a segment's mappings in each of the six round trips. | It could otherwise wait for ever. |
| A call or an end serves a sleeper that GETNCNT or GETZCNT has counted | Slower | It waits for the sleeper's node, and so do other calls on the set. If the sleeper's node is frozen or has crashed, that lasts until it goes on or is expelled. | The sleeper must keep what it was served, even if it is killed next. |
| An end's home is out of reach | Slower | Calls on that node pause once, for at most 0.2 s. `wait` for a process that was killed in such a call lasts until the home answers. | Only then is the call's outcome known. |
| State S in `/proc`, read from outside `keyspan run`, by `readv` or `fdopen`, or by a static program that uses `pread` or no System V call | **Silent** | It also shows during calls that do not block, and during page faults. Other readers see S only once a call has blocked at its home, and R while that home is out of reach. | The shim corrects what it sees being read. |
| `unshare(CLONE_SYSVSEM)` by one thread of several, and `SEM_UNDO` in a thread that was made without `CLONE_SYSVSEM` | Error | EINVAL, with a message | Lists are kept by process. |
| `syscall(SYS_clone3)` with `CLONE_SYSVSEM` and without `CLONE_THREAD` | Error | ENOSYS. `clone` works. | The seccomp filter cannot read its flags. |
| `shm_lpid` when processes share their memory through `CLONE_VM` | Allowed | Names the right one after `shmat` and `shmdt`, as POSIX asks. After `munmap`, `fork` or an exit it may name another of them. | The kernel reports those for an address space. |

## Signals

| Case | Kind | What happens | Why |
|---|---|---|---|
| A signal arrives during a call | Slower | Its handler runs when the home has answered. While the home is unreachable only a signal that kills or stops acts: SIGKILL and SIGSTOP at once, and others after 1 s. | The call must have happened or not before a handler can jump out of it. |
| A signal for the process arrives in the microseconds when a calling thread is not asleep | Allowed | Another thread may get it, and the call then goes on sleeping. One that is ignored may give that thread's `epoll_wait` or the like EINTR | The shim blocks signals around a call. |
| A real-time signal interrupts a sleeping call | Outside | The shim calls its handler, so changes to the `ucontext` and `SA_NODEFER` have no effect. With `SA_ONSTACK` or `SA_RESETHAND` the kernel does, but the signal may follow later ones sent to the same thread. | The shim takes the signal to learn of it, and cannot put it back at the front. |
| `semtimedop` times out | Slower | Later by one round trip, or two if others have SEM_UNDO adjustments there. If the set has just offered a SEM_UNDO lock to a sleeper on a dead machine, time-outs, signals and most calls on that semaphore, and some others on the set, wait until the machine is expelled. | The home decides, and cannot yet know whether that lock was taken. |
| A sleeper is killed or stopped within a round trip of the call that served it | Allowed | It keeps what it was served if GETNCNT or GETZCNT has counted it, and also if the cause is a program's `kill`, `exit` or `exec`, or a signal that it can catch. Otherwise it is as if it had not yet made its call: it takes nothing, and after SIGCONT it calls again with no EINTR. | Only those two commands show that a thread has entered its call. Making every waker wait for the sleeper's node would cost it 70% more. |
| `kill` with SIGKILL, SIGSTOP, SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGABRT or SIGTSTP, and `exit` or `exec` with other threads in calls | Slower | First waits a round trip for the target's calls. If their home is unreachable it goes ahead after 1 s. | What was served must stay served. |
| `kill`, `killpg` and `sigqueue` to a pid or a process group of another node | Error | Work, with the usual permission check, `si_pid` and `si_uid`. SIGCONT has no same-session exception, and gives EPERM. | Sessions are each on one node. |
| `kill(-1)`, other than with signal 0 | Error | EPERM, with a message | It would reach only the caller's node. |
| `getpgid` and `getsid` of another node's process | Error | EPERM while it lives, as POSIX allows | Sessions are each on one node. |
| `ps -p PID`, and `stat`, `access`, `open` and `readlink` of `/proc/PID`, for another node's process | Slower | Work, at a round trip each. They get a copy of `stat`, `statm`, `status`, `comm`, `cmdline` (32 KiB), `exe` and `cwd`. An open file does not change, addresses are 0, the start time counts from that machine's boot, and the links lead to this machine's files. | Each node's kernel knows only its own processes. |
| Its other entries, such as `maps` and `fd`; `getpriority`, `sched_getscheduler` and `sched_getparam` | Message | EACCES or ESRCH | They are not copied. |
| Other ways to look for it | **Silent** | It is missing, so a lock's holder can be taken for dead. These are: a listing of `/proc`, as by `pgrep` or `ps -e \| grep PID`, unless a dynamic program has the pid among its arguments; `chdir`, `realpath`, `glob`, `openat2` and a library's inline calls; `setpriority`, `tgkill`, pidfds and other calls that take a pid. `/proc/PID` is also missing for a parent outside Keyspan. | A full listing would ask every node. |
| `getppid` of the program that `keyspan run` starts | Error | 4194304, which is no process's pid. `kill` finds it with signal 0; any other signal gives EPERM and a message. | Its parent is outside the node's pid namespace. |
| `getpgrp`, `getpgid`, `getsid`, `tcgetpgrp` and `tcgetsid`, for a group or session that began outside Keyspan | Allowed | A number from 2³⁰ up, which is no process's pid. Each such group or session has its own. A member can give its group's to `kill`, `killpg`, `waitpid` and `waitid`. | The kernel's 0 would be `IPC_PRIVATE` as a key. `/proc/PID/stat` still shows it. |
| Other uses of that number | Error | `setpgid` and `tcsetpgrp` succeed if they would change nothing, and give EPERM otherwise, so a process cannot go back to the group, and an interactive `dash` ends with a complaint and status 2. A signal from a process that is not in it, or for its leader alone, gives EPERM and a message. Such a process's wait gives ECHILD. `getpriority`, `F_SETOWN` and `posix_spawn` do not know the number. | The node's kernel has no name for the group. |
| Those numbers as a key or a message type | **Silent** | `getppid`'s is the same for every job. Groups or sessions of two machines get the same one with a chance of 1 in 500 million; `keyspan run -- setsid --wait` gives one that is unique. | They are not handed out by the cluster. |
| SIGSTOP sent to `keyspan run` alone | Outside | Does not stop the program. Other signals, and any for the process group, reach it once. | It cannot be caught and passed on. |
| The program that `keyspan run` starts closes an inherited pipe | Outside | The reader finds its end only when the program ends | `keyspan run` holds it until the undo is committed. |

## Shared memory

| Case | Kind | What happens | Why |
|---|---|---|---|
| A page is pinned for I/O: an O_DIRECT, NFS or FUSE transfer, asynchronous or not, `process_vm_writev`, `vmsplice`, or a driver | Slower | It stays on its node until the pin ends, and accesses from other nodes wait. After 2 s the holder's processes and its agent's log get a message. Meanwhile the holder's own stores to that page wait half of the time. | The kernel uses the page whatever the page tables say. |
| libc's `readv`, `writev` or their like, with O_DIRECT or on FUSE, take a segment's pages out of order | Slower | The data goes through a private buffer, and the call is no cancellation point. | Two such transfers could otherwise wait for each other. |
| The pin does not end: memory stays registered with a GPU, a pipe is not read, transfers out of the page always overlap, or two nodes' transfers each pin a page that the other needs. That takes a direct transfer that meets pages out of order and is not bounced as above: an asynchronous one, a static program's, an inline call, or one buffer across two attachments | Message | Other nodes wait for ever, with that message. Use a private buffer. | The kernel does not say whose pin it is, and cannot revoke it. |
| A driver keeps a pin for reading on a `SHM_RDONLY` attachment, or takes one just as the page leaves the node | Message | The device keeps the old contents, and so does the process with that attachment. It is told within about 0.3 s of the first change, or 2 s after the pin, if it is still running. | The kernel copies a private mapping's page for a long pin, and nothing keeps a process from pinning what it may read. |
| `ibv_reg_mr` on a segment | Error | EOPNOTSUPP, with a message | Its pin would not end. |
| `io_uring_setup` | Error | ENOSYS | A ring's operations pass both the shim and the seccomp filter. |
| Initialising a robust or priority-inheriting mutex in a segment | Error | ENOTSUP, with a message. One that is initialised elsewhere and copied in, which POSIX leaves undefined, may never give EOWNERDEAD. | The kernel must know the owner, who may be on another machine. |
| The same without the shim | Error | A process may have robust mutexes or segments. Whichever of `pthread_mutexattr_setrobust` and `shmat` comes second gives ENOTSUP, with a message. Contending for a priority-inheriting mutex in a segment, or for a robust one of another libc than musl and the glibc of Debian or Red Hat, ends the program with a message. | `pthread_mutex_init` makes no system call, so nothing shows where the mutex is. |
| A static program with such another libc attaches a segment | Message | It is told once that the death of a robust mutex's owner may go unreported: those who only call `pthread_mutex_trylock` may get EBUSY in place of EOWNERDEAD. The message comes if its robust list is neither glibc's nor musl's, or if it has code like `pthread_mutexattr_setrobust` as GCC or Clang compiles glibc's, whether or not it makes such a mutex. | Nothing on that path makes a system call. |
| Futexes, and so process-shared mutexes, condition variables, barriers and POSIX semaphores | Allowed | A sleeper on another node wakes when the word changes, usually within milliseconds, even with no `FUTEX_WAKE`; a later wake then does not count it. A program's own `FUTEX_WAKE` reaches and counts sleepers on all nodes, the caller's first. If it has some left to wake, it waits for every node that has the segment attached, for a dead one until it is expelled. | The shared libc's futex calls cannot be intercepted, but its wakes always follow a change. |
| `futex_waitv` and the calls added after it, requeueing and `FUTEX_WAKE_OP`, on a shared word in a segment | Error | ENOSYS, with a message | They would reach one kernel. |
| A page whose only current copy was on a machine that died | Error | SIGBUS, or EFAULT in a system call, with a line on standard error and in the agent's log. It can be read again shortly after it is handed back. | Older contents would be stale. |
| `SHM_RDONLY` | Message | The mapping is private and shows as `r--p`, but follows the segment. If a program makes it writable behind Keyspan's back, stores go to private copies, with a message, and never to the segment. | The kernel cannot guard a shared mapping of a read-only descriptor. |
| `SHM_REMAP` | Error | Until `shmat` returns, other threads get SIGSEGV in the range | A mapping must be guarded before it can be touched. |
| A thread's stack in a segment | Error | `pthread_create` and `clone` give EINVAL, with a message. A stack for `sigaltstack` works. | An exiting thread does not wait for the page in which the kernel tells `pthread_join`. |
| `remap_file_pages` on a segment | Error | ENOSYS, with a message | The kernel would make a mapping that is not guarded. |
| `mremap` with an old size of 0, on a `SHM_RDONLY` attachment | Error | EINVAL. Attach it again. | The mapping is private. |
| `IPC_STAT`, or a `shmat` of a segment that other nodes have attached | Slower | Each node that is asked measures the attachments of all its processes. With 32 of them, `IPC_STAT` takes about 0.4 ms on a busy machine. | The kernel does not report that a mapping was split. |
| `IPC_STAT` while a `shmat` of that segment is under way | Slower | Waits a round trip for that node, or until it is expelled if it has died | Only that node knows whether the `shmat` has succeeded, and so whether `shm_lpid` and `shm_atime` show it. |
| Descriptors and limits of `shmat` | Error | ENOMEM without three free descriptors, or past 8,192 mappings of segments in the process | It receives the segment's memory from the agent. `shmdt` and `fork` need no descriptor. |
| A thread uses a [hot page](pinning-hot-pages.md) that is pinned at its shard | Outside | It is traced for the round trip. Signals, SIGKILL included, wait for the shard's answer. A debugger that attaches just then gets EPERM, and an ignored signal for the process may give another thread's `epoll_wait` or the like EINTR. Hardware watchpoints and protection keys do not see the accesses that follow the faulting one. | Its next few instructions run at the shard, exactly once. |
| `MADV_COLLAPSE` | Error | EINVAL | Rights are kept for each 4 KB page. |
| `/proc/PID/maps` | Outside | The name is `/memfd:/SYSV<key>`, and the inode number is not the id | Each node holds the pages in a memfd. |
| Swapping | Outside | An attachment starts with `MADV_RANDOM`, so recent use does not keep its pages from being swapped out. On a segment, `MADV_RANDOM` and `MADV_NORMAL` are exchanged, so the first undoes that. | It halves the cost of discarding a copy. |
| Debuggers, `/proc/PID/mem` and `mincore` | Outside | See only the pages that the process or its node has at that moment. For the others, `/proc/PID/mem` gives EIO. | Their reads do not wait for a page. |
| Core dumps | Outside | Leave segments out. `MADV_DONTDUMP` and `MADV_DODUMP` change nothing there, so they do not raise `shm_nattch`. | A dump would show zeros for pages that are elsewhere. |
| A hardware error in a page of a segment | Error | A saved page is fetched again; one with unsaved writes is lost. A process that had it mapped gets SIGBUS either way, as on Linux. | Only that node's copy is destroyed. |
| `fork` | Slower | Takes longer for every gigabyte of a segment that the parent has touched | The kernel copies the page tables of guarded mappings. |

## Named semaphores and locks in /dev/shm

A dynamic program's `sem_open` gives one semaphore for a name on all nodes. It is a small segment, which `ipcs` lists
and `shmmni` counts, and all of the above applies to it. A semaphore is the machine's own, in `/dev/shm`, if:

- the machine has one of that name already, or the program is static;
- the code that creates it calls `mmap`, and neither that code nor the executable calls `shmat`; or
- it is Open MPI's.

`KEYSPAN_LOCKS=cluster` drops the second rule. `KEYSPAN_LOCKS=local` makes every name the machine's own, and turns off
the first three rows below.

| Case | Kind | What happens | Why |
|---|---|---|---|
| A process has a segment that another node made, and either a machine's own semaphore or a lock that it has initialised in a file of `/dev/shm`. In a static program, any `shm_open` memory counts. | Error | It exits with status 125 and a message | The lock cannot keep other nodes out. |
| Such a segment, and any other `shm_open` memory | Message | It goes on | The memory may hold a lock. |
| A machine's own semaphore, and a keyed segment of its own node | Message | It goes on | Other nodes may attach later. |
| A lock in a file of `/dev/shm` that was opened with plain `open` guards a segment, and the program is static or never initialises it through libc: a hand-made or zeroed lock, or `flock` | **Silent** | Each machine has its own lock | Nothing tells it from an MPI library's own file. |
| A lock in any other mapped file guards a segment | **Silent** | Each machine has its own lock | MPI libraries and databases keep local locks there. |
| `sem_open` from a static program or from outside Keyspan, of a name that the cluster's programs have opened on that machine | Error | ELOOP, until `sem_unlink` there | A link in `/dev/shm` prevents a second semaphore. |
| A name's key is that of another segment, at most once in 500,000 names | Error | ENOSPC, with a message | A key has 32 bits. |
| A machine dies just after using a semaphore | Error | Its page is lost. `sem_open` gives EIO until `sem_unlink`. | As for any segment. |

## Resources and credentials

| Case | Kind | What happens | Why |
|---|---|---|---|
| A thread's first call, and its first after a change of credentials | Error | Needs three free descriptors for a moment, or fails with ENOMEM and a message. `kill` to another node then gives ESRCH and a message. | It fetches a slot of shared memory from the agent. |
| More than 4,096 calling threads in a process, 8,192 of one user or 24,576 on a node | Error | ENOMEM and a message | Each has a slot. |
| Descriptor numbers | Outside | A call can hold the lowest free one for a moment, so another thread's `open` or `dup` may get a higher one | It opens a socket to wake the agent. |
| A small stack, as a coroutine's | Error | A call through the shim uses about 2 KB of it. `ftok`, and a get with a key made from `stat`, use 9 KB. | The shim runs on the caller's stack. |
| `RLIMIT_SIGPENDING` is used up | Slower | A call that sleeps takes up to 1 s more | The agent wakes a thread with a queued signal. |
| A process that drops privileges and then bypasses the shim | Outside | Can go on using a slot that it got before, like a descriptor that it opened before | A slot carries the credentials that the kernel gave when it was made. |
