# What a spread worker left behind missed its group's signals

**Found by** a model tester. `killpg` missed an ended worker's child.

**Cause.** The agent forgot the worker at its first end.

**Fix.** It keeps it until the last, and watches the heir for stops.

**Test.** The job `what_a_worker_leaves_behind_stops_with_its_group` in `spread.order`.

**Cost.** None was measured.

The fix is part of [a shared design](spread-lost-its-order.md).
