# A spread worker's pipes and files were imitations, which lost data in silence

**Found by** model testers. Each case took plain use, and most ended with status 0. The tests are in `spread.pipes`, `spread.files` and `spread.placing`.

| Cases, each with the prefix `spread-` | Cause | Fix |
|---|---|---|
| short-read, nested-takes-input, post-outruns-input, terminal-false-eof | Input was read ahead in pieces, and any error was its end. | Each read is held, and made on the real file. |
| resumed-poll-hangs, splice-hangs | The runner guessed from /proc what a thread waited for. | The local pipe always shows the real one's readiness. A splice is served as a read and a write. |
| big-pipe-loses-output, closed-pipe-takes-write, wait-before-read-hangs | A write was answered without its true result. | Each write is made on the real pipe. |
| fifo-ends-early, fifo-reader-ignores-kill | A named pipe's end counted as final. | Such a worker stays. |
| sharing-missed, appends-overwrite, nfs-loses-records | A file was opened again if no other holder was seen, or if it appended. | Regular files are forwarded. |
| wrong-folder | A type and an inode named a shared file. | The mount's source must match too, and name a server. |
| close-loses-error | FUSE_FLUSH always succeeded. | The stand-in closes a copy. |
| threads-writing-killed | Pieces piled up. | One transfer goes at a time. |
| daemon-keeps-stderr | The heir kept a copy for its messages. | Those messages are gone. |
| refusal-deadlocks | The runner's child had the FUSE device open as it exited. | It closes it at once. |

**Cost.** Each read, write and poll takes a round trip, also on a worker's own regular files. A worker stays if it has a file open for both reading and writing, since a forwarded file cannot be shared memory. A mapping of a read-only one does not follow later changes. The benchmarks were not run again.

**Wrong guesses.** Sending a long write's odd part first left a part of a page in the pipe, and gave its reader a short read. An unmarked `read` of a terminal made the stand-in spin with its tracer.

**The first version broke four things,** which were mended before it landed. A shared `mmap` of a worker's own file failed. `splice`, `sendfile` and `tee` gave EINVAL. A write of over 512 KB to a reopened `/dev/stdout` was split; it is now made whole at its first piece.
And on Linux 6.8 a signal that races the answer to a held call restarts it, which would repeat a write or lose a read. The runner now first offers the thread a descriptor that it cannot take, which puts it in the kernel's killable sleep. That costs one more wake-up for each call. It rests on the kernel's source as remembered, and was not run on 6.8.

**A model tester then found five more,** which came from forwarding a worker's own files. Their tests are in `spread.files`.
`xz -d >>out` lost its runs of zeros, since clearing `O_APPEND` did not reach the real file, and `FIONREAD` never fell; both calls are now forwarded.
`cat * >all` filled the disk and `sort -m -o m - <m` destroyed its input, since `fstat` gave another identity; the shim now gives the real one.
A worker's later `ulimit -f` had no effect; each write now carries its caller's limit, at the cost of a look in /proc.
`io_submit` read the wrong bytes. It is now refused, which is loud, but not Linux's answer. `copy_file_range` is refused too, and its callers fall back.

**Not taken.** FUSE passthrough would give true shared mappings, but needs Linux 6.9, and would mix two NFS clients' caches in one process.

**Open.** A mount's source is evidence, and no proof, that two folders are one. The case on real NFS, `spread-nfs-loses-records`, exits 0 on an emulated Linux 6.12. Its workers stay on their node, and say why.
