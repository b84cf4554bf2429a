# A spread worker's `splice` got no input

**Found by** a model tester. `grep WORD >/dev/null` hung on a shared pipe.

**Cause.** The runner guessed from /proc what a thread waited for.

**Fix.** A splice is served as a read and a write.

**Test.** `test_a_worker_splices_its_input` in `spread.pipes`.

**Cost.** Its bytes are copied through the runner.

The fix is part of [a shared design](spread-imitated-its-files.md).
