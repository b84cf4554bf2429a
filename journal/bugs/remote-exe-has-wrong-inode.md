# Another node's /proc/PID/exe had a made-up inode

Found by the model tester `t-clients`, in [an earlier fix](remote-proc-offset-splits.md). `[ /proc/PID/exe -ef PROGRAM ]` said no about a live process.

**Cause.** Copies of an entry get their inode number from their path. That was done for `exe` too, though `stat` had followed it to a real file.

**Fix.** The links are left out, at no cost. `test_a_programs_file_is_found_through_its_entry` shows it.
