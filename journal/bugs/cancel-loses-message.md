# A cancelled thread loses the message that it was receiving

Found by a model tester, in [held calls](../decisions/held-calls.md). These are the messages that a dynamic program lost, with glibc 2.36:

| The cancellation comes | Linux | 0.5.0 | Held calls |
|---|---|---|---|
| while a worker drains a queue, 30 times | 3 | 0 | 24 |
| just after a send to a sleeping worker, 100 times | 97 | 0 | 75 |

So a program that must lose nothing is already unsafe on Linux with that glibc, but a busy one loses far more here. A musl program lost none.

**Cause.** Cancellation is asynchronous for the whole call, as in glibc. Its signal waits for the ioctl's answer, and then unwinds the thread although the call has succeeded. 0.5.0 blocked signals, and deferred cancellation again before it unblocked them.

**Open.** No fix has been tried.

**Test.** `test_a_cancelled_worker_loses_no_message` in `clients.receivers`. It is a race, so its expected failure is not strict.
