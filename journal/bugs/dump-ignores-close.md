# `keyspan dump` reported a truncated backup as whole

Found in 0.4.0 by the model tester `operator`. On a file system that reports a full disk late, as NFS does, the dump stored 1 MB
of 8 and ended with 0.

**Cause.** It never synced its file, and a destructor closed it and dropped the error.

**Fix.** It syncs and closes the file, and fails if either does. `keygen`, the only other command that writes a file to keep,
already synced.

**Test.** `test_a_dump_fails_if_its_file_system_reports_the_lack_of_room_late` in tests/clients/test_escapes.py.

**Cost.** A dump returns only when it is on the disk.
