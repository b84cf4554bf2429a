# A script's log overwrote its worker's result

**Found by** a model tester. It happened while the script ran builtins with redirections.

**Cause.** A file was opened again if no other holder was seen.

**Fix.** Regular files are forwarded.

**Test.** `test_a_holder_that_cannot_be_seen_shares_the_offset` in `spread.files`.

**Cost.** A round trip for each call on the file.

The fix is part of [a shared design](spread-imitated-its-files.md).
