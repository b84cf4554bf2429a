# A spread worker got EMFILE below the limit that it had raised

**Found by** a model tester, who opened `/dev/stdout` many times.

**Cause.** The stand-in kept the old soft limit.

**Fix.** It takes the hard one once the worker has started.

**Test.** `test_a_worker_raises_its_limit_on_open_files` in `spread.files`.

**Cost.** None.
