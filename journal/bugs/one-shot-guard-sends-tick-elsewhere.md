# A one-shot guard's last waits sent a tick to another thread

A model tester found this in a review, before [latches](../decisions/latches-before-handlers.md) were released.

**How it showed.** A dynamic program had four threads, a tick every 30 ms and a one-shot handler. That handler ran in another thread than the first. One that calls `siglongjmp` would then jump to another thread's stack.

**Cause.** A guard [waits at its latch with the signal unblocked](held-handler-sends-ticks-elsewhere.md), but a one-shot guard then had two more waits with it blocked: for a tick that was near, and for [the list of attachments](first-write-meets-next-tick.md). The kernel gave the next tick to another thread, whose guard could finish first.

**Fix.** The guard waits for a near tick in `sigtimedwait`, during which the kernel still chooses its thread. Among threads it waits for the list's first page as it does at a latch.

| Runs whose handler was in another thread | Before | After |
|---|---|---|
| a store's request on its way, with 20 or 30 ms of delay | 4 of 16 | 0 of 32 |
| the agent paused for five periods | 11 of 16 | 0 of 32 |

**Tests.** The two tests of `second_tick.c` in `proofs.handlers`, which both failed before.

**What is left.** The signal is still blocked for the few system calls between the waits, and while the guard fetches a later page of a long list. So is a tick from `timer_create` during the whole fetch, as at a latch.
