# Calls that block during a move can lose their order

We found this by reading `core/replication/lineup`. It is open.

**Cause.** A new head waits up to 250 ms for the open commands, and sorts them by their nodes' wall clocks. A node whose clock is ahead, or that is later than that, goes behind calls that began after its own.
Nothing is lost.

**Untried.** Each command could give its age by its node's steady clock. The error would then be its delay, and a late node would remain.

**Test.** `test_receivers_keep_their_order_in_a_failover_though_a_clock_is_ahead` in `known.late_answers` is expected to fail.
