# A `close` waits for another thread's `shmat`

A model tester found this in [the fix for closed descriptors](closefrom-beside-shmat.md). It is open, and no release had it.

**How it shows.** A `shmat` waited through a cut of 8 s, and a sibling's `close` of a local file took 7.8 s.

**Cause.** A `close` of a close-on-exec descriptor waits until the shim has none open, and `shmat` keeps one through its round trip.

**Why the change stays.** Without it, the shim can use and close a program's file.

**Untried.** The shim could publish its descriptors' numbers, so that only a `close` of those waits.

**Test.** `test_a_close_does_not_wait_for_another_threads_attach` in `clients.held_calls`, which is expected to fail.
