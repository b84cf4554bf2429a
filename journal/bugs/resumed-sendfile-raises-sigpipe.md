# A resumed `sendfile` raised SIGPIPE, or lost its count

Suspected by a model that read [an earlier fix](resumed-transfer-eats-error.md), and then shown.

**How it showed.** If a local socket's peer left during a freeze, a `sendfile` that had moved some bytes died of SIGPIPE. So did a sandboxed program's `write`. After a TCP reset, `sendfile` gave ECONNRESET. Linux gives the count in all three.

**Cause.** The rest is a new call, and these two take no MSG_NOSIGNAL. And a reset was put before the count, though Linux's own `sendfile` drops it.

**Fix.** A send ends with its count if an empty one, on a copy of the local socket, gives EPIPE. `sendfile` always keeps its count.

**Tests.** `test_a_local_peer_that_leaves_during_a_freeze_raises_no_sigpipe` and `test_a_sendfile_that_goes_on_gives_its_count_after_a_reset` in `cli.warden`.

**Cost, and what is left.** A few system calls in the warden or tracer for each piece. A peer can still leave just after that look, which [a thaw makes likely](sendfile-sigpipe-at-thaw.md).
