# A spread worker that was called gone ran on

**Found by** a model tester. After a crash of its origin, it took a message.

**Cause.** ESRCH came from the map alone.

**Fix.** Every node is first asked to reap that guest.

**Test.** `test_a_crashed_nodes_worker_is_gone_only_after_its_undo` in `spread.suite`.

**Cost.** Such a `kill` asks all nodes, and waits for silent ones. It first [waited for too much](orphan-holds-every-kill.md).

The fix is part of [a shared design](spread-lost-its-order.md).
