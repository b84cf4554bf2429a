# A thread in a System V call takes a signal that is due in the first thread

Found by the model tester `t3-clients`. A server's first thread slept in `sigsuspend` while workers passed messages. One time in eight a worker ran the SIGTERM handler, and the server never ended.
POSIX allows that, but Linux wakes the first thread and leaves the signal to it.

**Cause.** A signal for the process waits in one queue until the woken thread runs. Any thread that unblocks it meanwhile takes it, and each call does that: as it sleeps, and as it ends.

**Tried.** Before both steps, a worker looked for such a signal and gave the first thread time, as [futex waits do](futex-wait-takes-others-eintr.md). Of 600 servers, 11 hung in place of 75. A signal
can come between the look and the step, and no system call unblocks without taking. It was undone, since it also held workers up for as long as half a second, and left the bug.

Handing a signal back needs a guard on every handler, even one that was set before any thread. And Linux lets no thread send another a signal with its sender's details.

**Fix.** With [held calls](../decisions/held-calls.md), a call blocks nothing. `test_a_call_takes_no_signal_that_is_due_in_the_first_thread` now passes.

**What is left,** as `attach-steals-mains-signal`. `shmat`, `shmdt` and a thread's first call take several steps, between which a handler must not run, so they still block signals. A program avoids it by blocking those
signals in its workers. `test_an_attach_takes_no_signal_that_is_due_in_the_first_thread` is expected to fail.

A second reading found no small fix. Every system call by which a thread unblocks a signal also looks at the process's queue, `rt_sigreturn` and `ppoll` included. So these calls would have to block nothing, and either
survive a handler's jump between any two steps or put a guard on every handler. On Linux, glibc's `pthread_create` and `posix_spawn` block and unblock signals in the same way.

A model tester found the other direction, as `mains-signal-fails-sleeper`. While the first thread is in `shmat`, its timer's signal goes to a listener, whose `msgrcv` gives EINTR. Guards on every handler would let that
thread leave its signals open, but only until the first comes, since a guard holds a signal back by blocking it. The prover would also have to see through guards, or such programs would lose their proofs.

**Tried for that direction.** We built a shim whose first thread blocks nothing if it has siblings and an open signal with a handler. The tester's listener then got no EINTR in three runs of 40 ticks, against 29 in one run before.
But a handler can then jump out between two steps. After 100 such jumps from `shmat` and `shmdt`, `shm_nattch` was 9 with 5 mappings, and 12 with 8 in a second run. Each run leaked four more descriptors. The unchanged shim's counts were exact.
That is a wrong answer, and such a segment would outlive its removal, so it was undone. A fix needs the agent to make all the steps within one held call, or to finish those that a jump leaves. Neither is small.
