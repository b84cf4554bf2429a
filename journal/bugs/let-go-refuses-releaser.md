# `let-go` refused a process that was killed in a release

Found by a model tester. A `semop` waited for its process's own pinned page. The process was killed, but did not end, and `keyspan recover let-go` refused it.

**Cause.** The command knew only processes whose exit or `exec` had begun. This one's thread was still in its call.

**Fix.** The command first ends each call of the killed process that waits for a save. One that has had no effect is never made.

**Test.** `test_a_process_that_was_killed_in_a_release_is_let_go_and_its_call_is_not_made`.

**Cost.** None.
