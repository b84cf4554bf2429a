# A dead reader in a spread worker took later input

**Found by** a model tester, with `timeout .3 cat; cat` while the starting node stalled.

**Cause.** The first `cat`'s read was still on its way, and the runner dropped bytes that it could not store.

**Fix.** The stand-in keeps them for the worker's next read. Exits and announcements also [wait for such a read](spread-dead-holders-write-lands-late.md).

**Test.** `test_a_dead_reader_takes_no_later_input` in `spread.order`.

**Cost.** None more. Where no exit or announcement has waited, readers outside the worker still miss those bytes.
