# Without `/proc`, two jobs' relative paths gave one key

**Found by** a model tester.

**How it showed.** In a chroot, two jobs called `ftok(".")` in two local folders. One job got two keys on two nodes, and one of those was the other job's.

**Cause.** The real path came from `/proc/self/fd`. Without that, the given text stood in for it.

**Fix.** `follow_path` starts from `getcwd` and follows links by itself. A path that is too long for that [has a substitute](deep-folder-ftok-fails.md).

**Test.** `test_a_path_has_its_key_without_proc` in `clients.key_paths`.

**Cost.** None where `/proc` is mounted.
