# A handler ran inside a call, which then never returned

Found by the model tester `t-clients`. It came with [an earlier fix](eintr-without-handler.md); 0.4.0 does not have it.

## How it showed
One thread began `msgrcv` while another was in `system`, which ignores SIGINT for a time. Later SIGINT came, and its handler called `msgsnd`.
That took over the thread's slot, and the `msgrcv` hung. Linux gives EINTR.

## Cause
Among threads, a call leaves ignored signals unblocked, and it looked at their actions only once. The sleeping thread took the signal and put
it back for later, and the kernel delivered it at once.

## Fix
- A signal is blocked before it is put back, and the unblocked ones are looked at again after each sleep.
- SIGINT and SIGQUIT are always blocked if they are ignored as `system` does it: by this program, with no flags.

The cases `late` and `system` of `clients.signals` failed before.

## Cost
About five system calls for each sleep of a threaded program's first thread. An ignored SIGINT or SIGQUIT of that form can again give EINTR
to another thread's `epoll_wait`.

## The second fix
Another signal's handler could be set, and the signal come, while the calling thread was awake or waited in `shmat` or `shmdt`. In a static program that handler
ran with the shim's thread pointer, and crashed. No mask is right: a blocked signal wakes another thread, and an unblocked one runs whatever handler it has by then.

So a handler that is set among threads gets a guard (shim/signals/handlers.cpp). The guard knows a call by the mask that it interrupted, and then blocks its signal and leaves
it pending. `sigaction` and its kin show only the program's handlers. In a visit the tracer does the same. The cases `fickle` and `once` failed before.

It costs a few instructions for each handled signal of a threaded program. A handler goes unguarded if a dynamic program sets it by a raw system call, or if it
has already had 64 others.

Rejected: `sigaction` could wait for the calls under way, but a sleeper looks at its mask only once a second. A sleeper could block everything, but two ignored
signals at once would then give another thread EINTR.

## A flaky test
The case `ignored` failed on the bare kernel in 103 runs of 300. Its signals began before `pthread_create`, which blocks them all for a moment.
They now begin after it, and 300 runs passed.

## The guard still interrupted questions to the tracer
Found by the model tester `b-clients`. EINTR from a first `shmat`'s inspection was taken for a missing tracer, so inline calls went unseen. Such questions are now asked again.
`test_a_handler_that_is_set_during_an_inspection_does_not_end_it` shows it.

## The third fix
With [held calls](../decisions/held-calls.md) the kernel runs no handler during a call, however it was set, and one that runs just before may use the slot. The case `raw` now passes.
The guards remain for `shmat`, `shmdt` and a thread's first call, where an unguarded handler can still run.
A handler that is set through `syscall()` [now has a guard](../decisions/latches-before-handlers.md), so the expected failure sets one by an inline call.
