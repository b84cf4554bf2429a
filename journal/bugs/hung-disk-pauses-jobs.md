# A saving shutdown whose disk hangs keeps every job paused

This bug is open. It is what [the fix for a suspended command](stopped-save-pauses-jobs.md) left.

**How it shows.** While `keyspan shutdown --save` waits for its disk, every call waits. `keyspan status` names the node, and ending the command lets the jobs go on.

**Cause.** The spaces must stay still from their instant until the programs are killed.

**Why it is not fixed.** One long `fsync` on a slow disk looks just like a hung one, so any limit would make some saves fail every time. None was built.

**Test.** `test_jobs_go_on_beside_a_saving_shutdown_whose_disk_hangs` is expected to fail.
