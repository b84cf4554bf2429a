# A freeze or an ignored signal ended a static program's `write` short

**Found by** the model that fixed [the same for other programs](freeze-cuts-write.md). The ignored signal was found while fixing this.

**How it showed.** A static program that was blocked in a 1 MB write got a smaller count after a freeze, or after SIGWINCH with no handler.

**Cause.** The warden finishes such a transfer under ptrace, and cannot attach to a thread that the tracer has. A traced thread is also woken by signals that it ignores.

**Fix.** The tracer drives the warden's `Transfer` itself, at the stops where it already hides EINTR. A signal that is not ignored, or a stop, ends the transfer with its total so far.

**Tests.** The two about a traced program's transfers in `tests/cli/test_warden.py`.

**Cost.** One more read of the registers at each of those stops.

**Left, by reading.** The tracer learns of a freeze from its cgroup's events. It misses one that is over before it wakes, or that a thread stuck on a disk keeps from completing.
