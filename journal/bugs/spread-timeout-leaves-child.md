# A spread script's step outlived `timeout`

**Found by** a model tester. The signal for the group came as the worker ended.

**Cause.** A fork does not pass pending signals to the heir.

**Fix.** The stand-in hands them over after the fork.

**Test.** The job `a_groups_signal_meets_the_workers_end` in `spread.order`.

**Cost.** A real-time signal that falls just after the heir's fork can come twice.

The fix is part of [a shared design](spread-lost-its-order.md).
