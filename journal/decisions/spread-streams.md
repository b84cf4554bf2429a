# Every forwarded file is a FUSE stream

## Problem
A [spread worker](spreading-workers.md) had two ways to reach a file on its starting node. FUSE served regular files. A seccomp hold served pipes, and whatever FUSE could not.
A hold sees only a descriptor's number. The kernel looks that up again, another process must copy the buffer, and a kill abandons the call. Most of spreading's 20 open bugs of lost data and wrong answers were one of those three, or a seam between the two ways.
The hold also slowed every call on a worker's own files, and made any process with a handler traced.

## Options
| Option | Verdict |
|---|---|
| Carry only the three standard streams, as buffered bytes, as `srun` does | A shared pipe of tasks breaks, and a crash loses output. |
| Keep both ways, and close the bugs one by one | Five of the open ones had come from fixes for others. |
| **FUSE alone** | Chosen. It is the one hook for user space that comes after the kernel has found the file, and the kernel copies the buffer in the caller's own context. |

## The design
1. **One stream.** Each file, pipe or terminal is opened with `FOPEN_DIRECT_IO | FOPEN_STREAM`, and stands for one descriptor of the stand-in's. Not even SIGKILL ends a request that the runner has read, so nobody sees a thread end or stop before its call is settled.
2. **The thread is caught on its way out** (`tracer/catches`). A FUSE server cannot restart a call. So the tracer seizes and interrupts the thread, the runner answers EINTR, and the tracer finds it stopped before its next instruction and changes that to `ERESTARTSYS`. The same catch keeps a `close` from returning before the real one, and corrects the result of a call that the kernel has split.
3. **The stand-in begins no stale call** (`spread/ends/guard`). The handlers of SIGCONT and of a timer cancel a call whose `syscall` instruction has yet to run. The timer runs out before the worker's node can be expelled. No two clocks are compared for that: the runner echoes a time from the stand-in's last answer, and its agent adds what is left of its lease.
4. **The shim does what FUSE cannot** (`shim/files/forwarded`). A seek, and calls on flags, become an `ioctl`. A buffer in a segment goes through a copy. Static programs come by routes that only a guest's filter has.
5. **The rest is refused.** The runner reads each request's call from `/proc/TID/syscall`, and serves a list.

## Choices within it
| Question | Chosen | Rejected |
|---|---|---|
| Who catches | The tracer, always. | The runner, unless the thread is traced. That is two ways, and the worker's parent would confuse those stops with job control's. |
| How `pread` names its offset | In spare registers of a marked `readv`, on a copy of the descriptor if there are threads. | An `ioctl`, which carries only 16 KB. |
| How libc's own seeks reach the shim | Four slots of stdio's exported table of functions, and jumps at the starts of `pread` and `pwrite`. Only a process that starts with a forwarded file is changed. | Detours at about 15 `syscall` instructions, which must be decoded at each start, and differ between versions. |
| How a long write stays whole | The stand-in collects its pieces. The thread is caught first, so a call that the kernel gives up halfway gets EFAULT, and has written nothing. | Reading the caller's memory from the runner, which needs a second thread. |
| Which workers with a file for reading and writing stay | Scripts, static programs, and executables that name `mmap`, `lockf` or `fcntl`. | All, which kept every Fortran worker at home. None, which would fail those that do map it. |

Without the two jumps, glibc's `aio_read` would take ESPIPE for a sign of a socket, and read at the file's own offset.

## What the kernel does
Two probes ran on Linux 7.3, and under emulation on Debian's 6.12.124 and 6.1.0-61. Keyspan needs 6.8, which we could not boot, but these lie on both sides of it.

| | 7.3 | 6.12 and 6.1 |
|---|---|---|
| After a catch, `SA_RESTART`, EINTR and a stop are as on a pipe | yes | yes |
| A kill or stop is seen before its write is answered | no | no |
| The program ran before its last close was served, of 200: plain, caught | 200, 0 | 199, 0 |
| A bad buffer sends a request | no | no |
| A failed `splice` into a stream leaves its bytes | yes | yes |
| Five notices give five edges | yes | yes |
| A `splice` from a stream reads | the page cache, at offset 0 | directly |
| Bytes taken after a stop, of 3,000: with a look alone, with the handler | 10, 0 | 0, 0; emulation does not hit that window |
| A `close` waits for another process's blocked write | no | yes on 6.12; not tried on 6.1 |

Because of the last row, a pipe that can be written has `FOPEN_NOFLUSH`, so its last close is not caught. The agent therefore still holds a `semop` while a close is under way, which we had hoped to delete.
That also covers closes by an exit or an `exec`. A thread cannot be seized in an `exec`, nor its call be read: both wait for a lock that the `exec` holds while it waits for the runner.


## Measured
`bench/spread-writes --count 5000`, with blocks of 40 bytes, each of which is a read and a write. These are medians of nine runs in µs, with the range, on five cores of a machine at a load of 10 to 20. The two builds took turns.

| | 0.7.0 | Streams |
|---|---|---|
| write to a shared log | 508 (361–854) | 204 (137–347) |
| write to a pipe | 252 (198–1,165) | 133 (113–501) |
| read of a file | 229 (199–815) | 171 (124–326) |
| read of a pipe | 339 (244–1,127) | 254 (171–467) |
| a worker's own files | 17.5 (16.0–22.9) | 2.6 (2.2–2.8) |

The bare kernel takes 1.8 µs. With 50,000 blocks, a worker's own files took 2.0 µs whether it was spread or not. The forwarded figures are too noisy to show more than that they are no slower.
60 workers that each inherited 830 ends of pipes started and ended in 5 s on two cores.
A later master kept a pipe to and from each of 900 live children, on 4 nodes and eight cores of a busy machine, with no option. All answers and ends were right. One run took 27 s with close-on-exec, and one 39 s when each child inherited its elder siblings' pipes.
The source lost about 800 lines, where we had hoped for 1,900.

## Tests
`tests/spread`. 66 of its cases, on pipes, refusals, large transfers and ordinary jobs, also passed under emulation on Linux 6.12. Seeks through stdio and `aio_read` ran on glibc 2.17, 2.28, 2.36 and 2.39, and through stdio on musl.

**What failed.** The first catch used a plain `PTRACE_SEIZE`, and hung when a thread closed a pipe during its sibling's `exec`. That holds the lock which a seize needs, and waited for a dead thread that only the tracer could reap.
The tracer now gives up after a millisecond, and the runner asks again. `test_an_exec_ends_threads_that_are_closing_a_pipe` guards that.
We also took a thread that still had its program's code to be outside an `exec`. Linux 7.3 flushes close-on-exec files while the code is still there, so the runner asked for ever to catch such a thread. A model tester met that in a recursive `make`, and in `head <shots` inside a script that read a pipe.
The runner now reads the thread's call too. `test_a_shell_worker_that_reads_a_pipe_redirects_a_commands_input` hung without that.
A read from a pipe into a segment at first made up to 1 MB of it writable, to receive 64 KB, and all of that was then saved. The same tester's `fread` of 3 MB took 37 to 50 s with a delay of 1 ms, against 1.4 s on 0.7.0. A long read now asks for the pipe's capacity first, and that job takes 1.2 s.
One read of 3 MB from a file took 3 s, against 0.4 s. A save came before the copy, whose probes then took each page back by itself. That copy now probes only by reading, and the read takes 0.3 to 0.6 s.

## What users lose
`--fast-pipes`, which lost output in a crash by design. Record locks, `io_submit`, and `splice`, `sendfile` and `copy_file_range` from a forwarded file. A mapping of a file that the worker's machine lacks. Forwarded files in 32-bit programs.
Each gives an error. A refused `splice` has no line, since `cat` and many libraries try one and then read.

## What is left
- A few calls get [no copy for a buffer in a segment](../bugs/spread-stopped-reader-pins-page.md), and keep its pages. One that waits for a pipe is restarted every 20 ms to let them go.
- [A few closes](../bugs/spread-closed-input-takes-write.md#what-is-left) come a moment late.
- The kernel gives an append, or an `open` that truncates, the file's lock for itself. So those take turns with a write that waits for a full pipe.
