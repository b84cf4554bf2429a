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

## What is left
Another signal's handler can be set, and the signal come, while the calling thread is awake or waits in `shmat` or `shmdt`. The case `fickle`
shows it, as an expected failure. No mask is right: a blocked signal wakes another thread, and an unblocked one runs whatever handler it has by
then. `sigaction` would have to wait for the calls under way, and libc's own uses of it pass no wrapper.

## A flaky test
The case `ignored` failed on the bare kernel in 103 runs of 300. Its signals began before `pthread_create`, which blocks them all for a moment.
They now begin after it, and 300 runs passed.
