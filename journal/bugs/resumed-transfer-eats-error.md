# A resumed transfer swallowed its socket's error, and never timed out

Found by the model tester `t-clients`, in [two earlier](freeze-cuts-write.md) [fixes](freeze-cuts-traced-write.md).

**How it showed.** A `write` or `recv(MSG_WAITALL)` had moved some bytes, and went on after a freeze or a traced program's ignored signal. When its peer reset the
connection, the reader's next call saw a clean end of file, and the writer's raised SIGPIPE. Linux gives ECONNRESET. With `SO_RCVTIMEO` or `SO_SNDTIMEO`, the call
never ended while ignored signals kept coming.

**Cause.** The rest was a new blocking call. Having moved nothing, it took the socket's error, and it began a whole time-out.

**Fix.** On a stream socket the thread now waits in `poll`, against one deadline, and its other calls do not block or raise SIGPIPE. None is made once the socket has an
error. Local sockets keep Linux's own ways: they drop the error, and time each piece of a send.

**Tests.** `test_a_transfer_that_goes_on_leaves_a_reset_to_the_next_call` and `test_ignored_signals_do_not_put_off_a_transfers_time_out` in `tests/cli/test_warden.py`.

**Cost.** Up to six stops for each buffer of such a transfer. With unread entries in the socket's error queue, its wait spins.

**Left.** No call can put an error back. If a reset comes in the microseconds before a send, the transfer gives ECONNRESET in
place of its count.

## The fix killed sandboxed programs
Found by the model tester `b-clients`: a program whose own seccomp filter forbids `poll` or `sendto` died of SIGSYS. A thread with such a filter now repeats its blocking call, as before. Its
time-out is checked at each interruption, but a reset can still be lost to its reader. The mode `transfer-in-sandbox` of `test_a_transfer_over_tcp_goes_on_too` shows it.
What is left is `resumed-transfer-eats-error`, whose case `sandboxed` is expected to fail.
