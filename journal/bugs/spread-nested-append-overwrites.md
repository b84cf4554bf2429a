# A worker's worker overwrote lines of the job's log

**Found by** a model tester. In a random load, 171 of 995 workers lost records. They had been started by spread workers, and appended to `/dev/stderr`.

**Cause.** A stand-in appends with `RWF_APPEND`. The inner one's file is itself forwarded, and a FUSE request shows only the open file's flags. The runner read the call's flag only for writes of over 512 KB, so the rest went to the last end that its kernel knew of.

**Fix.** It heeds the flag at any size.

**Test.** Both cases of `test_an_append_to_a_log_that_is_opened_again_overwrites_nothing` in `spread.files` lost the master's line without the fix.

**Cost.** None.
