# musl's sleepers kept the right to write

**Found by** a model tester.

**How it showed.** A musl program asleep in `sem_wait` beside a timer lost another node's released page in 20 of 24 crashes.

**Cause.** musl sleeps on values whose top bit is set, as a robust mutex does. The tracer sent those waits to the shim for that check, and then did not put them on the read-only view.

**Fix.** Every plain wait is made on the view, after any visit (`concern_of`).

**Test.** `test_nor_does_one_in_musl` in `clients.idle_waits`.

**Cost.** None beyond what other traced waits pay.
