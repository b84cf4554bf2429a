# A spread worker's resumed `poll` never woke

**Found by** a model tester. It hung after a stop or the end of a child.

**Cause.** The runner guessed from /proc what a thread waited for.

**Fix.** The local pipe always shows the real one's readiness.

**Test.** `test_a_wait_for_input_outlasts_a_stop` in `spread.pipes`.

**Cost.** A round trip for each poll.

The fix is part of [a shared design](spread-imitated-its-files.md).
