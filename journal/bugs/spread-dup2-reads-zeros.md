# A `dup2` from a file to a pipe made other threads read zeros

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). There is no local pipe with a mark, so this is fixed. The rest of this page is about 0.7.0.

**Found by** a model tester. Eight threads read standard input, a forwarded file, while one put a forwarded pipe over it. Some reads gave zeros, in 12 of 30 runs. 0.6.0 passes.

**Cause.** The call was held as the file's, but the runner then read the pipe's flags. It took them for those of a file that had been opened again, and let the call go on to the kernel, which read the local pipe's mark.

**Fix.** Before it lets such a call go, the runner checks that the descriptor still means the file. If not, it serves the call on what the descriptor means now. A splice checks each of its ends likewise. If the worker has a forwarded input pipe, the runner also serves the short reads of a process with threads itself.

**Test.** The `forwarded` case of `test_input_that_moves_from_a_file_to_a_pipe_gives_no_zeros` in `spread.redirects` got two records of zeros without the fix. The tester's case now has none in 30 runs.

**Cost.** One more `statx` for a call on a file that was opened again, and up to two for each end of a splice. It was not measured.

**What is left.** The kernel looks a descriptor up again when a held call goes on. So a `dup2` of a forwarded pipe just after a call has been let go still gives zeros, and this bug stays open. The test's `own` case is expected to fail. By the code, an `F_GETFL` or `F_SETFL` beside a `dup2` can also reach only the local file's flags. No fix was attempted for either.

**Untried.** Holding `dup2` and `dup3` until the calls that were let go have found their files.
