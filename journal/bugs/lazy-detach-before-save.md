# `shmdt` of a lazy segment showed before its pages were saved

Found by the model tester `pages`. A master saw `shm_nattch` fall, and a crash then lost all that the worker had written.

**Cause.** The release before the `munmap` covered only lazy pages that no process owned any more. The caller's became so only with the unmapping, which also tells the home.

**Fix.** That release first disowns all that its process has written, private runs included. A threaded program rings twice, since the first answer may be to another thread's earlier ring.

**Test.** `test_a_detach_is_not_counted_before_its_save`.

**Cost.** A `shmdt` saves the process's private runs in its other segments too, and takes one more trip to the agent in a threaded program.
