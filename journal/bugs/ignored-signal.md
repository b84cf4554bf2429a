# At a hot page, an ignored signal interrupted another thread

The rule below has been narrowed to [the threads that a signal could be offered to](../decisions/threads-and-variables-at-hot-pages.md).

Found by the model tester `hot`.

## How it showed
A program with no handlers updated a hot counter while its children ended. Another thread's `epoll_wait` failed with EINTR, and its `write` to a pipe came back short, for about 4 exits in 10.

## Cause
The kernel discards no signal for a traced thread. That thread was stopped, so the kernel woke another to take the signal. A handled signal could go to the wrong thread in the same way.

## Fix
The agent stops only a process's sole thread, as [for `exec`](exec-deadlock.md). There is then nobody else to wake.

## Test and cost
`test_a_process_with_threads_is_not_disturbed[ignored-signals]` in `memory.pinned`. The mode `signals` now sends from a child process, so that it still runs at the shard. A program with several threads moves a hot page.
