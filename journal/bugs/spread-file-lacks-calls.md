# A forwarded file could not be mapped, and a forwarded terminal was none

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). A terminal is one in both directions, and its reads time out. Either end of a pipe can be opened. What is left is refused; see `spread.refusals`. The rest of this page is about 0.7.0.

**Found by** model testers. A `printf` to a terminal waited in libc's buffer. With `--loose-files`, a shared mapping that worked in 0.6.0 gave ENODEV.

**Cause.** The worker has a pipe or a FUSE file in place of the real one.

**Fix.** The stand-in makes the calls for a terminal's modes and size, on its input. `fstat` shows a pseudo-terminal at descriptors 0 and 1, by which glibc buffers by lines.
After ENODEV, the shim maps the real file if it finds it at its path on the same kernel.

**Tests.** `test_a_worker_reads_and_sets_its_terminals_modes` and the next three in `spread.streams`, and `test_a_loose_file_is_shared_memory_within_one_machine` in `spread.files`.

**Cost.** A round trip for each `isatty`. A mapping leaves a descriptor open if the file is locked, since closing it would end the worker's record locks.

**What failed.** We first let outputs answer `isatty` too. A model tester showed that `git` then started `less`, which could not read keys from descriptor 2, and dropped all but one screen. We also closed that descriptor if the first lock was another's, which ended the worker's.

**What is left.** A read of a terminal ignores `VMIN` and `VTIME`, and so can wait for ever. The rest give errors.

- A shared mapping on another machine cannot be exact. The file's other users store into their own kernel's cache, which tells nobody and asks nobody. Without `--loose-files` such a worker stays on its node, unless the file is its log.
- A controlling terminal belongs to a session of one kernel. A pseudo-terminal on the worker's machine would give it one, but would need input copied ahead, which [takes other readers' lines](spread-imitated-its-files.md).
- [Some reads by `io_submit`](spread-aio-wrong-bytes.md), and copies with a file that was opened again, whose offset only the worker can move.
