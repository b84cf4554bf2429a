# `killpg` missed members of a spread worker's group

**Found by** a model tester. Only the leader was signalled.

**Cause.** Both the leader's node and the origin took the group to be the leader's alone.

**Fix.** Both go through the origin's group.

**Test.** The job `a_signal_for_a_workers_group_reaches_every_member` in `spread.order`.

**Cost.** Such a signal goes by way of the origin.

The fix is part of [a shared design](spread-lost-its-order.md).
