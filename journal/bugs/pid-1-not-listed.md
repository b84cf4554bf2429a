# `ps -p 1` found nothing

Found by the model tester `t-clients`, in [an earlier fix](sender-in-proc.md). Listings of `/proc` hide a signal's relay, which is known by having
no parent on the node and no exit signal. The node's init has neither, so `is_relay` now excepts pid 1. It costs nothing.

Test: `test_a_listing_has_pid_1`.
