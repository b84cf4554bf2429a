# A spread worker uses its own machine's local files

**Found by** a model tester. It is not fixed, and is now [an assumption](../../docs/guarantees.md#files-and-programs).

**Cause.** Only the folder, the program and the open files are known at the `exec`. A path that the worker opens later is looked up on its own machine.

**Verdict.** Nothing was built, since no way is exact.

| Way | Why not |
|---|---|
| Keep such a worker on its node | Nothing at the `exec` says which paths it will open, and a running process cannot be moved back. |
| Give it the starting machine's files, through FUSE | Reads and writes would be right. [Shared mappings](spread-file-lacks-calls.md), sockets and named pipes cannot cross kernels, so a worker's private scratch files, which work today, would lose those. |
| Forward only the paths that others use | That is known only when the master later opens the file, perhaps from outside Keyspan. |
| Refuse to open local files | Nearly every program opens its libraries and `/etc`, and many use `/tmp` for themselves. |

**A warning.** A job now gets one line when a worker first opens a file for writing on a disk or tmpfs of its own machine. The shim tells the runner of the first such file on each device, and the starting node's agent lets only a job's first line through.
It cannot tell private scratch from a result, and misses a program with its own seccomp filter. In a local cluster only `/dev/shm` counts. fanotify would see every write, but takes one of root's 128 groups for each worker.

**Tests.** `test_a_job_hears_once_that_its_workers_write_local_files`. `test_a_workers_local_file_is_on_its_own_machine_only` in `spread.differences` checks what does hold.
