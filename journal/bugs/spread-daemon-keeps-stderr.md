# A spread daemon kept its job's standard error open

**Found by** a model tester. `tee` saw no end until the daemon ended.

**Cause.** The heir kept a copy for its messages.

**Fix.** Those messages are gone.

**Test.** The habit `a_daemon_lets_go_of_its_standard_error` in `spread.habits`, which came later.

**Cost.** None.

The fix is part of [a shared design](spread-imitated-its-files.md).
