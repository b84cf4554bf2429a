# `tail` printed a torn line of another node's /proc/PID/status

Found by the model tester `t-clients`, one time in ten.

**Cause.** The copy had a size and an end, so `tail` measured it. Its first read then [renewed the copy](proc-descriptor-stale.md), which had another length.

**Fix.** As in `/proc`, `stat` gives a size of 0, and `lseek` to the end gives EINVAL. A static program's `lseek` is not seen. [`cmdline` has an end](remote-cmdline-has-no-end.md).

**Test.** `test_an_entry_has_no_size_and_no_end_to_seek`.

**Cost.** A `readlink` for each seek to an end, in a program that has looked at another node's process.
