# `sem_open` failed with errno 513 when a signal was handled

Found by the model tester `b3-calls`, in [an earlier fix](late-control.md): 36 of 724 creations, with a 10 ms timer and a slow network. It was never released.

**Cause.** A summoned call gives way to a handler that is due, and asks to be made again. Creations and controls can now be summoned, but two of the shim's own uses of them did not expect that answer.

**Fix.** `sem_open` makes its call again, like any other. The steps of `SHM_LOCK` never give way, since a skipped roll-back left the segment locked. That one was found by reading.

**Tests.** `test_a_handler_makes_no_contended_sem_open_fail`, and the case `segments.a_handler_leaves_the_loser_of_two_locks_unlocked`, which failed in 2 of 4 runs without the fix. The fix costs nothing.

A musl or set-user-ID program was never affected, since the tracer blocks its signals while its name is claimed. Without the fix, 2,400 contended calls of each kind gave no such error, and a dynamic program's gave 29.
