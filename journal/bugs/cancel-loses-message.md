# A cancelled thread loses the message that it was receiving

Found by a model tester, in [held calls](../decisions/held-calls.md). These are the messages that a dynamic program lost, with glibc 2.36:

| The cancellation comes | Linux | 0.5.0 | Held calls |
|---|---|---|---|
| while a worker drains a queue, 30 times | 3 | 0 | 24 |
| just after a send to a sleeping worker, 100 times | 97 | 0 | 75 |

So a program that must lose nothing is already unsafe on Linux with that glibc, but a busy one loses far more here. A musl program lost none.

**Cause.** Cancellation is asynchronous for the whole call, as in glibc. Its signal waits for the ioctl's answer, and then unwinds the thread although the call has succeeded. 0.5.0 blocked signals, and deferred cancellation again before it unblocked them.

**Fix.** The shim's `pthread_cancel` puts a guard in front of glibc's handler. For a thread in `msgrcv` or `msgsnd`, the guard makes cancellation deferred again and voids the slot's ticket. A call that has taken effect then returns,
and any other ends with EINTR, where the thread is cancelled. Calls make no more system calls than before.

From 2.34, glibc sets its handler inside the first `pthread_cancel`, which is often the only one. So the shim first aims one at a copy of the caller's own descriptor, with cancellation disabled. It used to be a spare thread, which could not always be started.

| Rejected without being built | Why |
|---|---|
| Block the signal during the call | FUSE then sends no interrupt, so the agent would have to poll every sleeper. |
| Stay deferred, and let the wrapper wake the thread | A cancellation that missed the wrapper would never wake it. |
| Catch the unwinding and put the message back | Another receiver may have seen the queue without it, and a send cannot be taken back. |

**What is left.** glibc acts as it does on Linux if a handler of the program's runs on top of the call just then.

**Static glibc programs** do not use the wrapper. A busy worker lost 17 messages in 30 cancellations, against 26 in 0.5.0 and none on Linux. A sleeping one lost 41 in 100, against 1 in 0.5.0.
If the signal comes just as a successful `msgrcv` or `msgsnd` returns, the tracer now leaves it pending until the thread's next system call. We had first rejected that, because a thread whose own cancellation is asynchronous might never make one.
So the signal also comes after 10 ms, unless the thread has not moved. To the program it is a signal that came a little later. The tests lost no message in three runs each. Another signal at the same instant still lets the cancellation through, as on Linux.
Clearing glibc's flag for asynchronous cancellation was rejected, since that needs its private layout and would change a program's own choice.

**A thread that had moved a little.** `test_a_cancelled_call_has_had_no_effect[-static]` once failed in CI, on a host that withheld up to a third of the cores' time, and then passed 92 runs. About 15 instructions lie between the call's return and the end of asynchronous cancellation, and the tracer let a signal through there, as Linux does. That is the likely cause, but it was not traced.
The tracer now also puts off a signal that finds the thread in user code after such a call, up to three times. A probe widened that gap with a loop of 100,000 turns: 5 of its 300 cancellations hid a send before, and none after. A thread that gets no core for 30 ms inside the gap is still cancelled there. The probe is not among the tests, since it depends on that too.

**Tests.** `test_a_cancelled_worker_loses_no_message` in `clients.receivers`, and `test_a_cancelled_call_has_had_no_effect` in `clients.held_calls`, which covers `msgsnd` and first cancellations. 0.5.0 passed the second, and Linux with glibc 2.36 failed it three times of three.
