# Retired voters with old folders started a second cluster

We found this while [letting the listed machines retire](../decisions/founding-and-retiring.md). It is fixed for restored files, but not for rolled-back disks.

**How it showed.** Three listed machines were a cluster, which grew, and then they left it. They came back behind a cut with their first folders. They started an empty cluster, and `IPC_EXCL` won on both sides.

**Cause.** A recovery took any log for the newest that its voter had written.

**Fix.** The log now holds its own file's birth time, which no call can set. If the two differ, the file is a copy. A copy still takes part in elections, but counts as lost when a recovery asks whether most logs survive.
Each change of voters and each admission writes a new file, so an older log shows even if it is written over the present one.
The first version forgot admissions. A model tester forked a cluster that had only grown, with `cp -a backup/. data` (`restore-in-place-forks`).

An exception for recoveries that hear a surviving member was dropped on paper. The winner would write its copy out as an original, and that member's restart would then let it start an empty cluster.

**Tests.** tests/cli/test_backups.py. Each failed without its part of the fix.

**Cost.** Council log format 2, which 0.6.0 refuses. A change of voters or an admission rewrites the log, of about 1 MB at most. After half or more of the voters' folders are restored or moved to another file system at once, the council waits for `keyspan recover force-council`, even with no cut. Empty folders count with the copies, and a running cluster is frozen meanwhile, where 0.6.0 resumed. That is the known issue [`copied-log-freezes-running-cluster`](copied-log-freezes-running-cluster.md).

## What is left

A snapshot of a disk or of a file system brings the birth time back too, as does a hard link that is moved back. Logs of format 1 have none, nor do some file systems. The new file follows an admission by one write to disk, so a copy in place also passes if most voters crashed just then. A test with hard links showed the first case.

**No fix is possible for that** while a restart needs no operator. The voters have exactly the disks that a power cut at the time of the snapshot would have left, and behind the cut they hear exactly the same. They must start in that case, so they start in this one.

**No longer a known issue.** What is left is not fixed, and is now among [the assumptions](../../docs/guarantees.md#what-is-assumed). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
