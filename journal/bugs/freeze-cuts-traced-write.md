# A freeze or an ignored signal ended a static program's `write` short

**Found by** the model that fixed [the same for other programs](freeze-cuts-write.md). The ignored signal was found while fixing this.

**How it showed.** A static program that was blocked in a 1 MB write got a smaller count after a freeze, or after SIGWINCH with no handler.

**Cause.** The warden finishes such a transfer under ptrace, and cannot attach to a thread that the tracer has. A traced thread is also woken by signals that it ignores.

**Fix.** The tracer drives the warden's `Transfer` itself, at the stops where it already hides EINTR. A signal that is not ignored, or a stop, ends the transfer with its total so far.

**Tests.** The two about a traced program's transfers in `tests/cli/test_warden.py`.

**Cost.** One more read of the registers at each of those stops.

## The tracer missed some freezes
It learnt of one from its cgroup's events. Those never come while a thread is stuck in the kernel, as on a network disk during the same outage, and can come after the thaw.

The warden now signals the tracer of each thread that it cannot attach to. The tracer takes that signal only after interrupting its threads, and the thaw waits for that
as it waits for the warden's own work: at most 250 ms. `test_so_they_do_if_the_freeze_is_never_complete` failed before. We could not make a freeze brief enough to be missed.

A suspended job's tracer costs each thaw that wait. inotify on `cgroup.freeze` was rejected: root gets 128 instances, and each run has a tracer.
