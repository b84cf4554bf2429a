# A spread worker got no signal at its parent's death

**Found by** a model tester. It outlived its master.

**Cause.** Its real parent is the runner.

**Fix.** The stand-in makes the `prctl`. That [needed a repair](death-signal-differs.md).

**Test.** The job `a_worker_asks_for_a_signal_at_its_parents_death` in `spread.order`.

**Cost.** A round trip for that call.

The fix is part of [a shared design](spread-lost-its-order.md).
