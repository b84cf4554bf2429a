# A spread worker's pipes and files were imitations, which lost data in silence

**Found by** model testers. Each case took plain use, and most ended with status 0. The tests are in `spread.pipes`, `spread.files` and `spread.placing`.

**The design.** Each call on a forwarded file is made whole on the real one, and gives its true result. A worker with a file for which that cannot be done stays on its node. That mended these:

- [spread-short-read](spread-short-read.md)
- [spread-nested-takes-input](spread-nested-takes-input.md)
- [spread-post-outruns-input](spread-post-outruns-input.md)
- [spread-terminal-false-eof](spread-terminal-false-eof.md)
- [spread-resumed-poll-hangs](spread-resumed-poll-hangs.md)
- [spread-splice-hangs](spread-splice-hangs.md)
- [spread-big-pipe-loses-output](spread-big-pipe-loses-output.md)
- [spread-closed-pipe-takes-write](spread-closed-pipe-takes-write.md)
- [spread-wait-before-read-hangs](spread-wait-before-read-hangs.md)
- [spread-fifo-ends-early](spread-fifo-ends-early.md)
- [spread-fifo-reader-ignores-kill](spread-fifo-reader-ignores-kill.md)
- [spread-sharing-missed](spread-sharing-missed.md)
- [spread-appends-overwrite](spread-appends-overwrite.md)
- [spread-nfs-loses-records](spread-nfs-loses-records.md)
- [spread-wrong-folder](spread-wrong-folder.md)
- [spread-close-loses-error](spread-close-loses-error.md)
- [spread-threads-writing-killed](spread-threads-writing-killed.md)
- [spread-daemon-keeps-stderr](spread-daemon-keeps-stderr.md)
- [spread-refusal-deadlocks](spread-refusal-deadlocks.md)

**Cost.** Each read, write and poll takes a round trip, also on a worker's own regular files. A worker stays if it has a file open for both reading and writing, since a forwarded file cannot be shared memory. A mapping of a read-only one does not follow later changes. The benchmarks were not run again.

**Wrong guesses.** Sending a long write's odd part first left a part of a page in the pipe, and gave its reader a short read. An unmarked `read` of a terminal made the stand-in spin with its tracer.

**The first version broke four things,** which were mended before it landed. A shared `mmap` of a worker's own file failed. `splice`, `sendfile` and `tee` gave EINVAL. A write of over 512 KB to a reopened `/dev/stdout` was split; it is now made whole at its first piece.
And on Linux 6.8 a signal that races the answer to a held call restarts it, which would repeat a write or lose a read. The runner now first offers the thread a descriptor that it cannot take, which puts it in the kernel's killable sleep. That costs one more wake-up for each call. It rests on the kernel's source as remembered, and was not run on 6.8.

**A model tester then found five more,** which came from forwarding a worker's own files. Their tests are in `spread.files`.
`xz -d >>out` lost its runs of zeros, since clearing `O_APPEND` did not reach the real file, and `FIONREAD` never fell; both calls are now forwarded.
`cat * >all` filled the disk and `sort -m -o m - <m` destroyed its input, since `fstat` gave another identity; the shim now gives the real one.
A worker's later `ulimit -f` had no effect; each write now carries its caller's limit, at the cost of a look in /proc.
`io_submit` read the wrong bytes. It was refused, as `copy_file_range` was, until [both](spread-aio-wrong-bytes.md) were [served](spread-copy-range-refused.md).

**Not taken.** FUSE passthrough would give true shared mappings, but needs Linux 6.9, and would mix two NFS clients' caches in one process.

**Open.** A mount's source is evidence, and no proof, that two folders are one. The case on real NFS, `spread-nfs-loses-records`, exits 0 on an emulated Linux 6.12. Its workers stay on their node, and say why.
