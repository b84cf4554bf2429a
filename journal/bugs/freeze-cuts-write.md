# A freeze ended a blocked `write` or `recv` short

**Found by** the model tester `clients`, in 0.4.0.

**How it showed.** Through a 5 s outage, a program with no signals that was blocked in a 1 MB write to a pipe got 65,536, and `recv(8, MSG_WAITALL)` got 4. A program that does not loop drops the rest silently.

**Cause.** The freezer wakes a sleeper as a signal would. [The warden hid](../decisions/freeze-and-fence.md) only a result of EINTR, and a call that has moved some bytes returns their count instead.

**Fix.** Restarting cannot mend that, since the result must be the sum of two calls. For each such thread the warden starts a small process that keeps it under ptrace beyond the thaw. It has the thread make calls for the rest,
then puts back the registers with the total. A signal that is not ignored, a stop, an error or the end of the file ends it early, as on Linux. It covers `write`, `writev`, `sendfile`, the sends, receives with MSG_WAITALL, `getrandom`
and reads of `/dev/zero`, on blocking streams only.

The model tester `t-clients` later found that it missed `pwritev2` and `sendmmsg`. The second counts messages, so the finisher completes the last one, adds to its `msg_len`, and then sends the others.

**Tests.** `test_a_transfer_goes_on_through_freezes_and_ignored_signals` in `tests/cli/test_warden.py`; `test_a_transfer_that_was_frozen_still_ends_early_when_it_should` guards the other side.

**Cost.** A process for each such thread, and no debugger can attach to it, until its transfer ends.

Traced programs had [the same bug](freeze-cuts-traced-write.md).

A freeze also [started time-outs again](freeze-restarts-time-out.md).
