# A timer kept a direct write from starting

**Found by** the model tester `t-clients`, in [the save before a direct write](direct-writes-stop-releases.md). It was never released.

**How it showed.** With a timer of 1 ms, and another process writing the segment, one `pwrite` with `O_DIRECT` lasted until that process ended. `fork` was five times slower.

**Cause.** After each handler the thread faulted on the door again. The pager takes that for a new ring, so only a save during which no signal came was answered.

**Fix.** Every ring holds handlers back, as only `shmdt`'s did.

**Test.** `test_a_timer_does_not_keep_a_direct_write_from_starting` in `memory.releases`.

**Cost.** Each ring reads the signals' actions, and a handler waits for the answer.
