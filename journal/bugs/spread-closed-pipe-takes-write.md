# A spread worker's write to a closed pipe succeeded

**Found by** a model tester. Its master had closed the pipe and then posted.

**Cause.** A write was answered without its true result.

**Fix.** Each write is made on the real pipe before it returns.

**Test.** `test_a_worker_sees_its_pipes_as_they_are_now` in `spread.pipes`.

**Cost.** A round trip for each write.

The fix is part of [a shared design](spread-imitated-its-files.md).

The tester's case starts 1,200 workers in turn, and allows them 60 s. On a loaded machine it now runs out of that time, while on 0.6.0 it stops early at the bug. A start takes about 33 ms there in both versions.
