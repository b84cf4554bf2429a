# A spread worker on a named pipe got no signals

**Found by** a model tester. After it had lost the race for a task, `kill` took 30 s and had no effect.

**Cause.** Its stand-in slept in a read.

**Fix.** A worker with a named pipe stays on its node.

**Test.** `test_what_cannot_be_carried_runs_at_home_and_says_why` in `spread.placing`.

**Cost.** Such a worker is not spread.

The fix is part of [a shared design](spread-imitated-its-files.md).
