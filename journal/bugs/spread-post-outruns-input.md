# A post reached a spread worker before earlier input

**Found by** a model tester. A master wrote to a pipe or called `sigqueue`, and then posted. Its worker took the post and sometimes found nothing.

**Cause.** Input and `sigqueue` were sent on in their own time.

**Fix.** Each read is held, and made on the real file. A `sigqueue` [returns only once the worker has it](spread-lost-its-order.md).

**Test.** `test_a_worker_sees_its_pipes_as_they_are_now` in `spread.pipes`. The job `a_signal_is_there_when_sigqueue_returns` in `spread.order`.

**Cost.** A round trip for each of those calls.

The fix is part of [a shared design](spread-imitated-its-files.md).
