# The end of input overtook a signal

**Found by** a model tester. A cancelled worker published a partial result.

**Cause.** Signals queued, and data passed them.

**Fix.** The stand-in passes on its signals before each piece of news, and its agent keeps both in one queue.

**Test.** The job `signals_come_before_the_end_of_input` in `spread.order`.

**Cost.** Input waits a round trip for each signal ahead of it.

The fix is part of [a shared design](spread-lost-its-order.md).
