# A signal by name hit a spread worker's children

**Found by** a model tester. `kill $(pidof worker)` did so.

**Cause.** The witness had the worker's arguments, so the signal looked like the group's.

**Fix.** It and the heir overwrite them.

**Test.** The job `a_signal_by_name_spares_the_children` in `spread.order`.

**Cost.** None.

The fix is part of [a shared design](spread-lost-its-order.md).
