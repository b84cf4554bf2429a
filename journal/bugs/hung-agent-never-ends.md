# An agent that hung stayed so for ever

**Found by** the model testers `guards` and `hot`, in 0.4.0, as the aftermath of several other bugs.

**How it showed.** An agent spun or blocked inside one turn of its loop. Its node was expelled and its programs frozen, but they were never killed, whatever waited for them on that machine waited on, and the service was never restarted.

**Cause.** Nothing watched the loop.

**Fix.** A thread counts the seconds in which the loop made no turn, and aborts the agent after ten leases. It counts its own wake-ups and not the clock, so an agent that was stopped or frozen as a whole still goes on afterwards and hands
its pages back. systemd's `WatchdogSec` would have killed that one too, and does nothing for a local cluster.

**Test.** `test_an_agent_whose_loop_hangs_ends_and_one_that_is_stopped_does_not` in `tests/cli/test_stale_agents.py`.

**Cost.** A thread, and a wake-up a second. An agent that would have recovered after more than 30 s now counts as crashed, and loses its unsaved pages.
