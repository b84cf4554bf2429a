# Calls gave EINTR in a program without handlers

Found by the model tester `clients`. While one thread forked and made calls, others' `semop` gave EINTR 28 times in 2,619 children, and
`epoll_wait` nearly every time.

## Cause
The shim blocked every signal during a call. The kernel drops an ignored signal only if its target does not block it, so SIGCHLD was
queued and woke another thread. If that one slept in the shim, it took "EINTR and two context switches" for a stop.

## Fix
- Among several threads, ignored signals stay unblocked. The shim asks the kernel each time, since no wrapper sees every `sigaction`.
- The count of context switches is gone. A lone thread's EINTR can only be a stop. With several, the agent must see the stop itself.
- A traced thread is woken even by an ignored signal, and did not stop if a thread in the shim took that signal first. So among threads that
  use System V, `epoll_wait` and its like now stop as they end, where the tracer hides the EINTR.

The case `ignored` of `clients.signals` shows it, for dynamic and static programs.

## Cost, and what is left
With several threads, a call makes 26 more system calls in the first thread and 5 in the others. A threaded static program's `epoll_wait`
takes three stops. A threaded program's `semop` sleeps on after a brief stop from outside, where Linux gives EINTR. Ignored real-time signals are
still blocked. A handler that another thread installs for an ignored signal during a call [may run inside that call](handler-runs-inside-call.md).

## Left open then: brief-stop-gives-no-eintr

Among threads, the shim's sleep ends with EINTR both after a stop and when another thread has taken the signal that woke it. The kernel counts no stops, and any thread may
take the SIGCONT. Counting context switches was the guess that caused this bug, and a false EINTR is worse than a missing one. So a `semop` sleeps on unless the agent saw the stop, and likewise
after a job's thaw. `test_a_stop_from_outside_interrupts_a_threaded_programs_semop` was expected to fail, until [held calls fixed this](brief-stop-gives-no-eintr.md).
