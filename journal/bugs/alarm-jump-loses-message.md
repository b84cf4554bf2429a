# A call that an alarm had timed out took a later message or lock

Found by the second model tester of clients. A program bounded `msgrcv` with `alarm`, and its handler left by `siglongjmp`. During a cut the
alarm fired, a message was sent later, and at the heal the call took it. The handler then jumped past the result. A lock went the same way after
its holder's machine crashed.

## Cause
The handler waits until the call is settled, and an interrupted call still claimed offers.

## Fix
The node cannot tell whether the offer or the signal came first. EINTR would be wrong if the message had been there all along. But a signal can
always arrive just before a call. So a thread with a handler due refuses the offer, runs the handler, and if that returns makes the call once
more, without sleeping. That costs a second call in this race only.

## Test
`test_a_signalled_sleeper_leaves_what_comes_later_if_its_handler_does_not_return` in `tests/clients/test_ends.py`.

## A call that the tracer carries out
No handler can run during a visit, so at first such a call took the offer as before. Now the tracer ends the visit, and sets the thread up to make the call
again with a mark in the upper half of its number, which the kernel ignores. The handler runs first. If it returns, the mark comes back with the registers,
and that call does not sleep. A note in the tracer would not do: after a `longjmp` it would give the program's next call a false EINTR.
The last test in `tests/clients/test_inline_ends.py` shows it.

## A call that is still on its way
A `semop` made during a cut can reach its home after both its alarm and a later post. It leaves those units, because it [expires](../decisions/three-hops.md#an-alarm) on the way.
The two `test_an_alarmed_call_*` in `tests/clients/test_held_calls.py` show it.

A call lives for at least 5 ms, which made the gap several times as long as in 0.5.0. A shorter life for all calls would send many twice under load. So the BPF program that checks credentials also reads when the process's `alarm` is due,
and the call's life ends one usual round trip after that. A process that has a timer from `timer_create` counts as always due, since walking those depends on the kernel's version. `Expiries.ACallOutlivesItsAlarmByOnlyARoundTrip` shows it.
A handled signal that another process sends has no time that the node could know beforehand, and [keeps the longer gap](call-outruns-signal.md).

## A call that has taken effect
An alarm could still fire between a claim, a send or a post and its answer. A model tester showed that this can last as long as a failover, or another node's fault (`waiting-claim-outlasts-alarm`).
A timer may always be late. So the shim drops that signal and sets the timer again. It gets the time that the call had run before the signal, from 1 to 50 ms.
The call returns, and `alarm(0)` cancels the timer as usual. The thread's next call first waits for a timer that is still set, or a loop of calls would put it off for ever.

A dynamic program's handlers now all have a guard, which catches the signal, and proofs look through that guard. The tracer catches it for a static program.
`test_a_call_that_has_taken_effect_returns_before_its_timer_fires` in `clients.overtaken_calls` shows it. A busy loop of calls pauses for about a millisecond at each alarm.

| Rejected without being built | Why |
|---|---|
| Hold the signal until the next system call | That is `alarm(0)`, after which no alarm may come. |
| Stop the timer during the call | Another signal's handler that jumps would leave it stopped. |
| Block the signal during the call | It would go to another thread. |

## An alarm after the answer
At first the agent looked for a pending timer as it answered, and the shim took back a signal of that number. A model tester's twelve programs, with alarms of 0.2 to 3 ms, still lost 2 to 3% of their messages (`alarm-after-answer-loses-message`).
Those alarms fired after the look, while the thread waited for a core. A reviewer also read that a `tgkill` after the look could be taken for the timer's signal.

The agent no longer looks. A signal is judged as it is delivered, by its own `siginfo` and the thread's registers, which show that it has run nothing since its call took effect. So no note can go stale, and no queue is scanned.
The kernel fills in a `siginfo` only for `SA_SIGINFO`. So every guard has that flag, and `sigaction` hides it. For a call that the tracer has a part in, the tracer takes the signal and hands it to the shim in a visit.

| Messages lost on three busy cores | Before | After |
|---|---|---|
| The tester's programs, of 12,000 | 219 | 3 |
| Dynamic, a second thread receives, of 3,600 | 512 | 1 |
| Static, one thread, of 3,600 | 347 | 4 |
| Static, a second thread receives, of 3,600 | 1,028 | 0 |

One such program on the plain kernel lost 12 of 12,000 at the same time, with alarms of 0.2 to 0.6 ms. What is left of that gap is the shim's way back to the program, which has no system call.

**Test.** `test_a_timer_that_fires_after_the_answer_is_put_off_and_no_other_signal` holds the thread in another signal's handler until the timer has fired.

A model tester read two races here, which no test shows. A handler with `SA_RESETHAND` is now restored before its timer is set, and a setting that another thread has just made is put back.

**Cost.** `signal` makes two more system calls. A static program's repeating timer costs a visit when it meets a returning call. A raw `rt_sigaction` shows the added flag.

## What is left
- Another process's signal cannot be late, since its `kill` has returned. A fatal one cannot be caught. Linux has the same gap, but only for an instant.
- A timer that repeats would lose its phase, so it is not put off.
- Nor is any in a program that has its own seccomp filter, or in a dynamic one that has set the handler by a raw system call.

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
