# Two tried file locks that were used in turn earned no message

Found by the model tester `t-final`, in [an earlier fix](file-lock-splits.md). A counter under two such locks ended at about 315 of 600, in silence.

**Cause.** A tried lock counts from its second use, and only the last file was remembered. The refusal of an empty file's second lock had the same fault.

**Fix.** A process remembers 256 tried files, and after that every tried lock counts, so no order is silent. It remembers the last 64 empty files.

**Tests.** `test_locks_that_are_tried_in_turn_earn_it_too` and `test_empty_files_that_are_locked_in_turn_are_refused_too`.

**Cost.** Each lock searches that list. A process with another node's segment that tries 257 local files once each gets the message too.
