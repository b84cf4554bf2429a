# A `close` waits for another thread's `shmat`

A model tester found this in [the fix for closed descriptors](closefrom-beside-shmat.md). No release had it.

**How it shows.** A `shmat` waited through a cut of 8 s, and a sibling's `close` of a local file took 7.8 s.

**Cause.** A `close` of a close-on-exec descriptor waits until the shim has none open, and `shmat` keeps one through its round trip.

**Fix.** While `shmat` waits for the cluster, it has only its socket open, and publishes that number. `close`, `closefrom` and `close_range` go ahead then, and leave that one out. The wait only peeks at the reply, since reading it brings another descriptor.

**Cost.** Two more system calls for each `shmat`. Beyond 256 attaches at once in one process, closes wait as before. So does `dup2`, as in 0.6.0.

**Test.** `test_a_close_does_not_wait_for_another_threads_attach` in `clients.held_calls`.

## An orphan waited for ever

Another model tester found `orphan-hangs-in-close`. A program died while one thread was in `shmat` and another in `vfork`. The child shared the count of borrowers, which never fell, so it never left `close`.
Such a child has its own descriptors and one thread, so it now waits for nobody. The test is `meddler orphan`.
