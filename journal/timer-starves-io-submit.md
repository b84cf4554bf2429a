# An inline `io_submit` all but never ended beside a fast timer

**Found by** the model tester `b6-later`, in [our own fix](release-passes-slow-aio.md). With a segment and a timer of 1 ms, a program made 0 to 2 direct writes in 8 s.

**Cause.** A signal that came during the visit ended the call's next wait, in the filter. The call then started again, with another visit.

**Fix.** After its visit the call passes the filter with the shim's mark, as an `exec` does. The tester's direct writes now take 7 to 9 ms, with the timer or without.

**Test.** `test_an_inline_io_submit_ends_though_a_timer_fires_at_every_visit`, whose static case failed before.

**Still open.** A dynamic program with a timer of 200 µs or less still starves, even with no segment, and that case is expected to fail. The call now has it traced, and we guess that its signals' stops take all its time. The cause was not proved.
The fix that brought this stays, since the bug before it lost released pages. Each such `io_submit` beside a segment also takes 350 µs, against 3.
