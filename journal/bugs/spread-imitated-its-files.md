# A spread worker's pipes and files were imitations, which lost data in silence

**Found by** model testers. Each case took plain use, and most ended with status 0. The tests are in `spread.pipes`, `spread.files` and `spread.placing`.

| Cases, each with the prefix `spread-` | Cause | Fix |
|---|---|---|
| short-read, nested-takes-input, post-outruns-input, terminal-false-eof | Input was read ahead in pieces, and any error was its end. | Each read is held, and made on the real file. |
| resumed-poll-hangs, splice-hangs | The runner guessed from /proc what a thread waited for. | The local pipe always shows the real one's readiness. A splice from it gives EINVAL. |
| big-pipe-loses-output, closed-pipe-takes-write, wait-before-read-hangs | A write was answered without its true result. | Each write is made on the real pipe. |
| fifo-ends-early, fifo-reader-ignores-kill | A named pipe's end counted as final. | Such a worker stays. |
| sharing-missed, appends-overwrite | A file was opened again if no other holder was seen, or if it appended. | Regular files are forwarded. |
| wrong-folder | A type and an inode named a shared file. | The mount's source must match too, and name a server. |
| close-loses-error | FUSE_FLUSH always succeeded. | The stand-in closes a copy. |
| threads-writing-killed | Pieces piled up. | One transfer goes at a time. |
| daemon-keeps-stderr | The heir kept a copy for its messages. | Those messages are gone. |
| refusal-deadlocks | The runner's child had the FUSE device open as it exited. | It closes it at once. |

**Cost.** Each read, write and poll takes a round trip, also on a worker's own regular files. Those lose a shared `mmap`, and cannot be the source of `splice` or `sendfile`. The benchmarks were not run again.

**Wrong guesses.** Sending a long write's odd part first left a part of a page in the pipe, and gave its reader a short read. An unmarked `read` of a terminal made the stand-in spin with its tracer.

**Open.** On Linux 6.8 a signal can race the answer to a held call. That could repeat a write before, and can now lose a read too. A mount's source is evidence, and no proof, that two folders are one.
