# A stand-in lost a SIGALRM for its worker

**Found by** a test that hung once on busy cores.

**Cause.** The stand-in bounds a write to a terminal or a reopened pipe with its own SIGALRM. One from `kill` that came while that was pending merged with it.

**Fix.** Its timer signals the thread, whose pending signals are apart from the process's.

**Test.** `test_a_wait_for_a_pipe_that_was_opened_by_its_path_swallows_no_alarm` in `spread.pipes`.

**Cost.** One more system call for each such write.
