# A snapshot waited for a node that had rejoined

A model tester found this in 0.6.0. The command's node was cut off while a writer's node began a new incarnation, and the command never ended.

- **Cause:** A question to other nodes gave up only on one that had no incarnation, and maps can skip versions.
- **Fix:** It remembers the incarnation that it asked.
- **Test:** The tester's script. `test_the_pages_of_a_writer_that_hangs_come_through_the_command` covers the [second way out](save-waits-for-hung-writer.md), which ends this wait after 15 s too. The remembered incarnation has no test of its own.
