# A resumed `sendfile` died of SIGPIPE if its peer left as the node thawed

Found by the model tester `b4-clients`, as the rest of [resumed-sendfile-raises-sigpipe](resumed-sendfile-raises-sigpipe.md). A local socket's peer on the same node had a time-out that ran out during a freeze.
The sender died in 8 or 9 of 10 tries, where Linux gives the count. A TCP `write` gave ECONNRESET in place of its count as often.

**Cause.** The warden looks at the socket, and then lets the thread make a new call. The thaw releases the peer at that very moment, so it closes in between.

**Fix.** No earlier look can close the gap, so the warden or tracer drops the signal afterwards. It does so if the new call gave EPIPE on a local socket, and the thread itself has SIGPIPE pending and unblocked.
One that `kill` sent is in the process's queue, and stays.

**Test.** `test_a_peer_that_leaves_at_the_thaw_leaves_the_sender_its_count`, for dynamic and static programs.

**Cost.** Two reads of `/proc` in that case. A thread that blocks SIGPIPE is left with it pending.

## Still open: tcp-write-loses-count

A TCP `write` that meets a reset in that gap has taken the socket's error, which nothing can put back. So it gives either the count or the error, where Linux gives one and then the other. That test's case `tcp` is expected to fail.
