# A spread worker that was stopped and then killed took later input

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). A call that is turned back starts again after its thread's signals, and the stand-in's SIGCONT handler cancels one that it has not begun. That fixes all three forms. The rest of this page is about 0.7.0.

**Found by** a model tester. The master stopped a worker, waited for the stop, wrote a task to a shared pipe and killed the worker. With 1 ms of delay, the task was gone in 20 of 20 tries, and a late line reached the log in 18 of 20.

**Cause.** `waitpid` sees the stand-in stop, while the worker has a call on its way. That call waited in the socket, and the stand-in made it when it was woken for the worker's end.

**Fix.** A stand-in that has been continued turns back the reads and writes that it finds waiting. The runner asks again, and [its agent drops a dying thread's call](spread-dead-holders-write-lands-late.md). The tester's script then lost no task of 20, and had one late line in 20.

**Test.** The SIGKILL cases of `test_a_worker_that_is_stopped_and_then_ended_moves_no_more_bytes` in `spread.order` failed without the fix.

**Cost.** One more system call in the stand-in for each read or write, and a round trip after a stop.

**A second fix.** After SIGTERM and SIGCONT, a traced thread is still inside its call and does not count as dying. The runner now ends a call that was turned back if its thread has a fatal signal pending. The SIGTERM cases of the test failed without that. It costs one look in `/proc` for each such call.

**What is left.** This bug stays open in three forms.

- A signal with a handler lets the call be made first. The SIGUSR1 cases of the test are expected to fail. A call on a pipe could be restarted, but a FUSE request cannot.
- The second fix covers only a process's first thread. Another could get back to its program with a false EINTR before the end.
- The stop can fall between the stand-in's look and its call. No process can shut SIGSTOP out, so only the agent could close that, by making the calls itself.
