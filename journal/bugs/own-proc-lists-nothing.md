# A program that mounted its own `/proc` saw no objects

**Found by** a model tester.

**How it showed.** After `unshare --mount-proc`, `ipcs` listed nothing, and the limits read as 0.

**Cause.** A fresh `/proc` lacks the files that `keyspan run` mounts, and shows the kernel's sealed IPC namespace.

**Fix.** Those files are also mounted in `/run/keyspan/ipc`, and the shim opens them there if `/proc` lacks them.

**Test.** `test_a_fresh_proc_shows_the_clusters_objects_and_limits` in `clients.odd_moments`.

**Cost.** One `statx` for each open of such a file.
