# A spread worker's named pipe ended for good

**Found by** a model tester. Its other end was opened once for each line, and the second open hung.

**Cause.** A named pipe's end counted as final.

**Fix.** A worker with a named pipe stays on its node.

**Test.** `test_what_cannot_be_carried_runs_at_home_and_says_why` in `spread.placing`.

**Cost.** Such a worker is not spread.

The fix is part of [a shared design](spread-imitated-its-files.md).
