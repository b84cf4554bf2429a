# Locks that guarded no segment were refused

The model tester `t-clients` suspected both, in [an earlier fix](file-lock-splits.md), and small programs showed them.

- MPI-IO locks the bytes that it is about to write, so a second lock before the first write gave ENOLCK. A lock on several bytes now gets only the message.
  If such a lock does guard a segment, it is no longer refused.
- The refusal outlasted the segment. It now ends when the segment is removed, which costs an `IPC_STAT` for each lock that would be refused. It does not end
  at `shmdt`: a program that locks, attaches, writes, detaches and unlocks never has the segment when it locks.

Tests: `test_a_lock_on_bytes_that_are_yet_to_be_written_is_granted` and `test_a_lock_is_refused_until_the_segment_is_removed`.

That ENOLCK has since been [replaced by evidence of a split](../decisions/split-locks.md), and the second test has gone with it.
