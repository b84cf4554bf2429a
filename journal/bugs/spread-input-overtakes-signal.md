# Input overtook a signal while a spread worker's own worker signalled it

**Found by** reading [the repair of a deadlock](spread-lost-its-order.md).

**Cause.** News was let past the inner worker's signal, and so past all that were queued behind that.

**Fix.** The inner worker's signal leaves the queue, which goes on in order. Only senders wait for it.

**Test.** `test_no_input_passes_a_signal_behind_those_of_a_workers_worker` in `spread.order`.

**Cost.** A later signal can pass the inner worker's while its `kill` has not returned.
