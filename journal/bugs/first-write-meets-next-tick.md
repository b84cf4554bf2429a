# A one-shot handler's first write waited for the agent, and met the next tick

Found by CI, before [latches](../decisions/latches-before-handlers.md) were released.

**How it showed.** A dynamic program had a tick every 30 ms, and a one-shot `SIGALRM` handler that wrote a line and exited. It died of that signal with nothing written. On cores that froze at random that took 30 of 786 runs.

**A wrong guess.** We first blamed the test, since its write wakes a reader, which can take the processor. Linux does kill the program then, but only after its line. A longer run of the old test showed the difference.

**Cause.** The shim's `write` looks whether its buffer is in a segment. The first look after an attach is a page fault that the agent answers. So the handler waited for the agent after its action had been reset, and a late agent used up its half period.

**Fix.** If a one-shot handler's signal comes from a repeating timer, its guard fetches the list of attachments before it waits for a calm. The old test then died in none of 483 runs.
A first version skipped the fetch if another thread had begun it, and still died in 4 of 187 runs with four threads.

**Test.** The way `writing` of `test_repeats_of_a_signal_merge_while_its_handler_waits`, whose write must not sleep. Its dynamic cases failed 8 runs of 8 before the fix.

**Cost.** One more system call for each timer's signal to a one-shot handler, and three if the timer repeats.

**What is left.** A call that needs the agent or the tracer by its nature, such as `semop`, still takes its time out of the handler's period.
