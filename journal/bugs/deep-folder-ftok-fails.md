# `ftok` failed in a very deep folder

**Found by** a model tester, in [the fix for relative paths](relative-ftok-without-proc.md).

**How it showed.** `ftok(".")` gave ENAMETOOLONG if the folder's whole path had over 4,096 bytes.

**Cause.** Neither `/proc` nor the `getcwd` system call gives such a path, and `sight` failed without one.

**Fix.** The file's device and inode number stand for its path.

**Test.** `test_folders_whose_paths_are_too_long_have_a_key_each` in `clients.key_paths`.

**Cost.** Machines' local files at such a path get a key each, with a warning. One key would need a walk up through `..` that searches each folder for its child's name.

**Rejected.** The given path, as in 0.6.0. Every deep folder is then `.`, and jobs get each other's keys.
