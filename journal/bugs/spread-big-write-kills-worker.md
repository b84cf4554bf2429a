# A large write ended a spread worker under `ulimit -v`

**Found by** a model tester, with `dd bs=150M` under a limit of 300 MB.

**Cause.** The stand-in has the worker's limits, and collected the write in a string that doubled.

**Fix.** It reserves the whole size once. If even that does not fit, the pieces are written one by one.

**Test.** `test_a_large_write_needs_no_more_memory_than_its_worker_may_have` in `spread.files`.

**Cost.** In the second case another writer can get between the pieces.
