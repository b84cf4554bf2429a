# A spread worker lost output after enlarging its pipe

**Found by** a model tester. Every write succeeded, but much never arrived.

**Cause.** A write was answered once the local pipe had it.

**Fix.** Each write is made on the real pipe before it returns. So is `F_SETPIPE_SZ`.

**Test.** `test_a_worker_enlarges_the_real_pipe` in `spread.pipes`.

**Cost.** A round trip for each write.

The fix is part of [a shared design](spread-imitated-its-files.md).
