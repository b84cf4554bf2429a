# A futex wait gave EINTR for a signal that another thread handled

The shim no longer maps a page or holds signals back for each futex wait. Waits now use [a lasting view](futex-wait-loses-page.md#a-lasting-view), and the kernel deals with their signals.

**Found by** the model tester `b-clients`, in [the fix for a missed signal](futex-wait-misses-signal.md). It was never released.

**How it showed.** The main thread took the process's signals, and workers' `sem_wait` on a segment gave EINTR with no handler run in them: up to a third as often as there were signals.

**Cause.** The shim took every pending signal for its thread's, even one for the process that the kernel had already woken another thread for.

**Fix.** A signal ends the wait if it is the thread's own, or if the first thread could not have had it and this one has taken it from the process's queue. The tracer also gives a signal back to a first thread that is preparing a wait.

The first version left every other signal to the first thread. But Linux aims SIGCHLD at the thread that forked, and wakes no other, so a static program hung (`worker-never-gets-sigchld`, same tester). A signal that no thread has come for within 10 ms is now taken too.
It also took the mask of a first thread in the shim for the program's, so workers took one in nine of its alarms (`worker-steals-waiters-alarm`). Such a thread now has half a second to come for a signal.

**A second regression** (`jailed-static-wait-dies`, same tester). A static program that entered a chroot or set a seccomp filter after `shmat` died at its first wait, since [that now visits the shim](futex-wait-loses-page.md).
The view is now done without if no agent can be reached, and a thread with its own filter makes no visit for a wait. Such waits take their page, as before.

**Tests.** `clients.word_waits`.

**Cost.** A traced wait reads one more file of `/proc`, and any wait up to three if a signal is pending.
