# How a thread sleeps in a call

**This mechanism is deleted.** [Held calls](held-calls.md) replace it.

## Problem
A blocked call must end for a result or for a signal. A handler may run only after the home has said whether the
call happened, because handlers longjmp and make calls. So the thread has to learn of a signal without running it.
Two more of Linux's habits matter. A signal for the process goes to the main thread if that thread does not block
it, which is how `alarm` interrupts a `semop`. And SIGSTOP with SIGCONT, with no handler, makes `semop` fail.

## Options
Only the last was built. The others were ruled out by reasoning.

| Way to sleep | Why not |
|---|---|
| futex, signals unblocked | the handler runs before the call is settled |
| futex, with every handler wrapped by the shim | no mask changes on the fast path, but it misses handlers installed inside libc (setuid, cancellation) or by raw calls, and a stop is invisible |
| `ppoll` on a signalfd and an eventfd, signals blocked | needs descriptors, and the kernel sends the process's signals to other threads, since this one blocks them |
| futex for a millisecond, then one of the others | two mechanisms, and the first one's faults for that millisecond |
| `sigtimedwait`, woken by a signal from the agent | chosen |

During `sigtimedwait` the kernel treats the awaited signals as unblocked, so it picks threads as it would for the
real call. It returns EINTR after a stop. It needs no descriptor. The wake signal is number 33, which glibc keeps
for setuid, so no program can block or await it. It is always taken and never delivered. SIGURG would be harmless if
it strayed, but it does not queue, so it could merge with a program's own.

A stray 33 would kill. It could stray only to a new program that has taken over the first thread's id by exec. So
the shim announces an exec, and the agent sends that thread no signal until it knows the outcome.

## What went wrong
- **Putting a real-time signal back.** A taken signal is queued again for its handler, which puts it behind later
  ones. The first version rotated the queue round a marker. `interference.queued_signals_keep_their_order` failed at
  once (value 40 came before 0): signals arrive during the rotation, and no check can see that without taking them
  again. Now the shim calls that one handler itself.
- **EINTR is not always a stop.** While a thread has signals blocked, the kernel queues even ignored ones and wakes
  another thread for them. If the first then takes the signal, the second sees a bare EINTR. This was found by
  reading, not by a failure. A threaded program now believes a stop only if `ru_nvcsw` rose by two.
- **Thread ids come round.** With 4,000 pids a node, a lap took under 0.2 s in the conformance suite. A new thread
  could have found a dead one's slot under its own id. A thread-local flag now forces a new slot.

## Cost
On 32 shared cores at a load of about 30, medians of 20,000:

| | |
|---|---|
| the shim's work before it submits (7 system calls: the mask twice, the tid, and four for credentials) | 1.44 µs |
| the same failing call on the bare kernel | 0.17 µs |
| trying one page for EFAULT with `rt_sigprocmask` | 0.2 µs |
| `process_vm_readv` of 8 bytes, the obvious alternative | 0.9 µs |
| to a sleeping agent and back | 13 to 16 µs |

Reading credentials at every call was chosen over wrapping the dozen functions that change them: it is less code,
and it sees raw calls too.

The agent's doorbell is a FIFO, opened, written and closed, and only when the agent sleeps. inotify would save a
system call, but allows 128 instances a user, and one machine must hold 150 nodes.

## Polling first
The first `Exchange::poll_briefly` spun for up to 60 µs and backed off after misses. Three alternating runs of a `semop` on
three nodes gave medians of 42, 72 and 84 µs with it, and 58, 36 and 41 µs without. The load was above 90, so this
shows only that polling does not help on saturated cores. The 60 µs was a guess, and too short:
see [polling-and-previews.md](polling-and-previews.md).
