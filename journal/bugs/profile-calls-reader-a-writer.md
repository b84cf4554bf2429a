# `keyspan profile` said that a reader updates a hot page

**Found by** a model that profiled a real program with a ring buffer, whose readers poll its head.

**Cause.** A remote execution that starts with a load often goes on to a store, so the profile counted every one as a write.

**Fix.** A load counts as a write only if the shard reports that the execution stored to the page.

**What failed.** Asking whether the code that was sent has a store changed nothing. That code also has instructions that never run at the page, such as those behind a branch.

**Test.** `test_a_process_that_only_reads_a_hot_page_is_not_called_a_writer` in `cli.profile`.
