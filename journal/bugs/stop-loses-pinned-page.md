# A stop lost a page that a hung read had pinned

Found by a model tester. A program announced a page, and then read into it from a file server that hung. Its node was stopped, and the page was lost.

**Cause.** A save waits for a pin, and the killed program kept its pin for as long as the server hung.

**Fix.** Once all of a node's programs have been killed, a save ignores pins. No program can see what a transfer stores after that, so the copy is not stale.

**Test.** `test_a_stop_saves_a_page_that_a_killed_programs_read_keeps_pinned`.

**Cost.** None.
