# `ftok` found a file that had been removed

A model tester found it in [the fix for files that only the master has](key-file-only-on-master.md), and no release has it.

**How it shows.** An earlier run left its key file on node 0. The next run, on node 1, removes that path and polls `ftok` until its server has made the file. It gets a key at once.

**Cause.** `rm` removes only its own machine's file, and `ftok` now asks the machine that used the path before.

**Why the fix stays.** Without it, workers on other machines silently shared the key -1, which is worse and more common.

**What failed.** d83865b1 had a failed `unlink` tell the cluster that the path was gone, and `ftok` then gave ENOENT. A model tester found that an ordinary failed `unlink` could now overflow a small stack, and waited through the cluster's faults. Those are worse, so it was undone.

**No longer a known issue.** What is left is not fixed, and is now among [the assumptions](../../docs/guarantees.md#what-is-assumed). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
