# A write succeeded after a spread worker had closed the pipe

**Now.** [Every forwarded file is a FUSE stream](../decisions/spread-streams.md). A thread that closes an input is kept in its flush until the real one is closed. An output pipe has no flush, since on Linux 6.12 that waits for other processes' blocked writes. So its last close came a moment late, as did any close by an exit or `exec`. That is `spread-close-comes-late`.

## The wait after a close
A process now asks its runner to catch up after whatever may have closed a forwarded pipe, or shown it that another process has. The question goes through the tracer, so it needs no descriptor, and a sandbox allows it.

| Event | Who asks |
|---|---|
| `close`, `fclose`, `freopen`, `dup2`, `close_range` and their kin | The shim. A static worker's filter reports its closes. |
| `exec` | The tracer, as the new program sets its thread pointer. |
| a child's exit | Whoever reaps it, by `wait` and its kin, `system` or `pclose`. |

**Cost.** Only workers with forwarded files pay: a `statx` for each close, a question for each of those events, and a round trip if a last close is under way. A static worker's `close` also passes the tracer. On a busy machine, a `dup` and `close` of a worker's own took 3 to 4 µs in place of 2, or 20 in a static program.

**Tests.** `spread.closes`. Each of its 20 ways failed before.

## What is left
- A child's exit that shows by SIGCHLD, a pidfd or `/proc`, with no reaping.
- A close of an output pipe that the shim does not see: a library's inline one, libc's own as in `daemon`, a static program's under its own seccomp filter, and that of a static PIE or musl program that makes no System V call and has no forwarded regular file.

System V calls and signals still wait for all of these. An exact fix needs the kernel to hold the last close itself:

| Hook | Why it does not do |
|---|---|
| A flush for output pipes | It would end the second item, once no kernel that locks the file for it is supported. An exit flushes its files before it lets go of them, so the first item would stay. |
| The release of a FUSE file | It is sent in the background. |
| Tracing the child from its flush on | That delays only `wait` and SIGCHLD, and needs the flush. |
| Locks that end at the last close | By our memory of the source, FUSE sends no request for a record lock's end, and none for an `flock`'s unless the kernel has recorded it. Not run. |
| A CUSE device in place of each FUSE pipe | By our memory of the source, its release is synchronous and its writes take no lock, so it would end this row and `spread-reopened-writers-take-turns`. **This is what is left to try.** It needs `/dev/cuse` on every machine, and a second way to forward a file. Our kernel is built without it. |

## The first bug
This is about 0.7.0.

**Found by** a model tester, in 10 of 10 tries with 1 ms of delay. The worker closed its input and said so through a file. The master's next write got no EPIPE.

**Cause.** The runner notices the last close after it has returned, and the stand-in a hop later.

**Untried.** Holding `close`. The filter sees a call before it is made, and cannot tell that it is the last. An exit, an `exec` or a `dup2` can be the last too.

**Test.** `test_a_closed_input_takes_no_write_once_a_file_says_so`.
