# A restored segment became its first reader's

**Found by** a model tester, in [the fix for a node's own segments](own-segment-looks-foreign.md).

**How it showed.** After a restore, a reader on another node attached first. The maker's `flock` then gave ENOLCK, and a locker on the reader's node got no warning.

**Cause.** A snapshot did not hold the maker's address.

**Fix.** It does now, in a new kind of record in format 1. The first attach still decides if that record is missing, or names no member of the cluster.

**Test.** `test_a_restored_segment_is_its_makers_unless_that_machine_is_gone` in `clients.named_semaphores`.

**Cost.** 26 bytes and one more command for each segment. 0.6.0 calls such a snapshot damaged.

**Rejected.** Judging by the creator's pid, which needs no record. Ranges of pids change when a cluster restarts.

**Also seen.** A snapshot keeps the records of mapped files' paths. So a program that maps the same path on a new machine is warned about a machine that has gone.
