# A forwarded file could not be mapped, and a forwarded terminal was none

**Found by** model testers. A `printf` to a terminal waited in libc's buffer. With `--loose-files`, a shared mapping that worked in 0.6.0 gave ENODEV.

**Cause.** The worker has a pipe or a FUSE file in place of the real one.

**Fix.** The stand-in makes the calls for a terminal's modes and size. `fstat` shows a device at descriptors 0 and 1, since libc asks that before `isatty`.
After ENODEV, the shim maps the real file if it finds it at its path on the same kernel.

**Tests.** `test_a_worker_reads_and_sets_its_terminals_modes` and the next three in `spread.streams`, and `test_a_loose_file_is_shared_memory_within_one_machine` in `spread.files`.

**Cost.** A round trip for each `isatty`. A mapping leaves a descriptor open if closing it would end the worker's record lock.

**What is left.** Each of these gives an error.

- A shared mapping on another machine cannot be exact. The file's other users store into their own kernel's cache, which tells nobody and asks nobody. Without `--loose-files` such a worker stays on its node, unless the file is its log.
- A controlling terminal belongs to a session of one kernel. A pseudo-terminal on the worker's machine would give it one, but would need input copied ahead, which [takes other readers' lines](spread-imitated-its-files.md).
- [Some reads by `io_submit`](spread-aio-wrong-bytes.md), and copies with a file that was opened again, whose offset only the worker can move.
