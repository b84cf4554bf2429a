# A late tracer let two threads take ticks for one one-shot handler

Found in a search for [tests that fail by chance](chance-failures-handlers.md), before [latches](../decisions/latches-before-handlers.md) were released.

**How it showed.** A static program with four threads, a one-shot `SIGALRM` handler and a tick every 30 ms died of that signal in 3 runs of 36, on cores that froze at random.

**Cause.** A thread that takes a tick stops for its tracer, and the kernel gives the next tick to another thread. The tracer merged repeats only once the first thread had stopped again, at its handler's first instruction. If the tracer was a period late, it let both go before that, and the second found the action reset.

**Fix.** A repeat also merges with a signal whose thread is on its way to the handler. No protocol changed.

**Test.** `test_so_do_ticks_that_several_threads_take_while_their_tracer_is_late` stops the tracer until all four threads have a tick. It failed before the fix.

**What is left.** Until the kernel has reset the action, the tracer cannot tell a one-shot handler from a lasting one, and merges only the ticks of `ITIMER_REAL`. So two signals from `kill` or `timer_create` that two threads take before the tracer has seen either can still kill the process. On Linux they do so whenever the second comes before the handler has set itself again.
