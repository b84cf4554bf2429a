# An unlock sent the first thread's signal to another

**Found by** a model tester.

**How it showed.** About 1% of SIGALRM handlers ran in a second thread, and ended its `msgrcv`.

**Cause.** An unlock blocks handled signals while it offers other nodes a turn.

**Fix.** The first thread of a threaded process offers no turn while it has a handled signal unblocked. An offer with signals open was rejected, since a jump out of a handler would leak its connection.

**Test.** `a_post_sends_no_signal_to_another_thread` in `memory.libc_waits`.

**Cost.** Other nodes may wait longer for a lock that only such a thread keeps busy.
