# `chmod` and `test -e` find no file for a named semaphore

Found by the model tester `t3-clients`, and still open. `chmod 666 /dev/shm/sem.NAME`, the usual way past the umask, gives ENOENT, and `access` says that the name is free.

**Cause.** The semaphore is a segment, and only [a dangling link](../decisions/named-semaphores.md) stands in its file's place, on the nodes that have opened it.

Nothing was built. With a target, the link would let `chmod` succeed and change nothing. A true answer takes a wrapper for each call on a path, and the one for [removals](rm-leaves-named-semaphore.md) alone caused three new bugs.

`test_chmod_of_a_semaphores_file_lets_others_open_it` is expected to fail.
