# A worker's worker did not recognise its own output

**Found by** a model tester. `cat * >> all` grew without end.

**Cause.** A stand-in passed on the device that programs see, but the kernel's inode number. For a file that is itself forwarded, that is FUSE's.

**Fix.** It passes on both as programs see them.

**Test.** `test_a_workers_worker_knows_its_log` in `spread.files` failed without the fix.

**Cost.** One more field in a launch.
