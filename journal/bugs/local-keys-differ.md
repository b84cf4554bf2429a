# Machines get different keys for a local file

**Found by** us, in [one key for one path](../decisions/one-key-for-one-path.md).

**Why no fix is exact.** Two machines' local files are two files, and only their path says that a program means them as one. If one machine passes `a` and another `b`, those names may be links on the first and two files on the second.
No single machine's answer then exists, and the first key has been handed out before the second name is seen. A formula that hides the inode number gives a key that cannot be told from a constant.

`renamed-file-shares-key` has the same root. A rename on one machine does not happen on the others, so the path's key is both the old file's and the new one's.

**No longer a known issue.** What is left is not fixed, and is now among [the assumptions](../../docs/guarantees.md#what-is-assumed). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
