# A resumed `sendfile` dies of SIGPIPE if its peer leaves as the node thaws

Found by the model tester `b4-clients`, as the rest of [resumed-sendfile-raises-sigpipe](resumed-sendfile-raises-sigpipe.md). A local socket's peer on the same node had a time-out that ran out during a freeze.
The sender died in 8 or 9 of 10 tries, where Linux gives the count. A TCP `write` gave ECONNRESET in place of its count as often.

**Cause.** The warden looks at the socket, and then lets the thread make a new call. The thaw releases the peer at that very moment, so it closes in between.

**Still open, and not tried.** No earlier look can close the gap. The warden would have to hold back the new call's SIGPIPE, and tell it from one that another process sent.

**Test.** `test_a_local_peer_that_leaves_at_the_thaw_raises_no_sigpipe`, an expected failure.
