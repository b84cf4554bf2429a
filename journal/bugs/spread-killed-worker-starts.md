# A worker that was killed as it started still ran

**Found by** a model tester. It took a later task.

**Cause.** Signals were passed on only once it ran.

**Fix.** The runner holds it at its `exec` until they have come.

**Test.** The job `a_worker_starts_with_the_signals_that_it_was_sent` in `spread.order`.

**Cost.** One more round trip for each start.

The fix is part of [a shared design](spread-lost-its-order.md).
