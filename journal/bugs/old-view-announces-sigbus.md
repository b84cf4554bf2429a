# `mlockall` printed a message about a SIGBUS that never came

**Found by** a model tester, in a static program whose other threads attached and unmapped a segment. It showed in 7 of 3,200 rounds. A loop with one such thread never showed it.

**Cause.** An attachment's view outlives it for a moment. If the node drops the segment's memfd meanwhile, and another attach makes a new one, the old view maps a dead file. `mlockall` touched it.
The pager could not map the page there, and took that for an `MADV_REMOVE` behind the shim's back. Tracing only widens the race: a dynamic program shows it every time with `MADV_DONTFORK`.

**Fix.** Such a fault on a view fails without a message. No program uses a view, and a futex wait that fails there tries the word itself.

**Test.** `test_mlockall_beside_an_unmapping_prints_nothing` in `clients.held_calls`.
