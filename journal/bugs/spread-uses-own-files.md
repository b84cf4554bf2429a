# A spread worker uses its own machine's local files

**Found by** a model tester. This bug is open.

**Cause.** Only the folder, the program and the open files are known at the `exec`. A path that the worker opens later is looked up on its own machine.

**Verdict.** Nothing was built, since no way is exact.

| Way | Why not |
|---|---|
| Keep such a worker on its node | Nothing at the `exec` says which paths it will open, and a running process cannot be moved back. |
| Give it the starting machine's files, through FUSE | Reads and writes would be right. [Shared mappings](spread-file-lacks-calls.md), sockets and named pipes cannot cross kernels, so a worker's private scratch files, which work today, would lose those. |
| Forward only the paths that others use | That is known only when the master later opens the file, perhaps from outside Keyspan. |
| Refuse to open local files | Nearly every program opens its libraries and `/etc`, and many use `/tmp` for themselves. |

**Test.** `test_a_master_finds_the_local_file_that_its_worker_made` in `spread.differences` is expected to fail.
