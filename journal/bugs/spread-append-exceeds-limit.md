# An append to `/dev/stderr` gave a spread worker SIGXFSZ

**Found by** a shell worker that ran `ulimit -f 1024; echo x >>/dev/stderr`, with that stream on a file.

**Cause.** The worker's kernel checks an append against the limit at the size that it has cached. Until the first `fstat`, the runner gave a pipe's 2 GB for every file.

**Fix.** A regular file that is open for writing starts with its real size. At 0, a static program's `splice` or `sendfile` would find an end in place of EINVAL, so an empty file that is also readable starts at 1.

That showed an older loss. After a refused `io_submit` that would have grown the file, the kernel truncates it to the cached size, which cut off what others had appended since an `fstat`. The runner now changes a size only for `truncate` and `ftruncate`.

**What is left.** The cached size can still be too large: by that byte, once another process has shortened the file, or if the file was inherited only for reading. A forwarded pipe is a regular file to the worker's kernel too. So a limit that the worker sets later cuts longer writes to it short, with a line, and gives SIGXFSZ if it is 0 or the pipe was opened again for appending. The kernel makes these checks before it asks the runner, so the runner cannot answer otherwise. [A CUSE device](spread-closed-input-takes-write.md#what-is-left) would end the pipe's part. This was listed as a difference at first, but Linux does not allow it, so it is the known issue `spread-size-limit-comes-early`.

**Tests.** `test_a_worker_with_a_limit_on_file_sizes_opens_its_log_again` in `spread.differences`, and `test_a_refused_io_submit_does_not_shorten_a_file` in `spread.refusals`.

**Cost.** A look at `/proc` for each truncation.
