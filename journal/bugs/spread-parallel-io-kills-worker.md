# Many large transfers at once killed a spread worker

**Found by** a model tester, with `xargs -P32 dd bs=1M`, with threads that read one file, and with threads that wrote to 32 pipes. The worker died of SIGKILL, with no message.

**Cause.** A channel is closed above a backlog of 8 MB. An earlier fix had queued only the held calls on regular files. FUSE's reads and each pipe's transfers had no bound.

**Fix.** Every call passes `OriginCalls`, which now keeps about 2 MB in flight, counting the answers too. A killed thread's call is dropped if it is unsent, and counts until its answer if not.

**Test.** `test_many_threads_read_at_once` and `test_many_pipes_are_filled_at_once` in `spread.bulk` saw the kill without the fix.

**Cost.** A worker moves at most about 2 MB for each round trip.
