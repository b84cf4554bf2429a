# A child that shared its parent's memory was reaped before its pages were saved

Found by the model tester `pages`. A child of `vfork` or `CLONE_VM` filled 64 pages and was reaped, and a crash lost them all.

**Cause.** An exit saved pages only for the memory's one owner, or for a process with undo. Such a child writes without a fault, so the agent may never have heard of it.

**Fix.** At the gate its memory has gone, and nothing shows whose it was. So the exit of any process with no memory of its own on record saves for each forebear with segments, up to the last `exec`.

**Test.** `test_a_child_that_shares_its_parents_memory_is_not_reaped_before_a_save`, strict and lazy.

**Cost.** One BPF run and a read of `/proc` for each generation, at the exit of a process that has not called `exec`.

**Left.** The memory's owner may be no forebear, after `CLONE_PARENT` or the parent's end. And the kernel resumes the parent of `vfork` before the gate. That parent's own releases and its `wait` do cover the pages.
