# A spread worker's synced write stayed in memory

**Found by** a model tester, who saw dirty pages by `cachestat` after `RWF_DSYNC` and after `syncfs`. No loss of power was staged.

**Cause.** Of a write's flags, only `RWF_APPEND` reached the real file. The kernel tells a plain FUSE server of no `syncfs`.

**Fix.** A write carries its flags for syncing too, and the filter holds `syncfs` for the stand-in to make.

**Test.** The six cases of `test_a_write_that_is_synced_leaves_no_dirty_page` in `spread.files` failed without the fix.

**Cost.** Such calls now wait for the disk. `RWF_DSYNC` is made as `RWF_SYNC`.
