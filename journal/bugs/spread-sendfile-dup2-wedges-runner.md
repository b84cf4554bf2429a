# A `dup2` beside a `sendfile` deadlocked the runner

**Found by** a model tester. Threads sent a file to a forwarded pipe while one put a forwarded file over it. The job hung, and the runner outlasted SIGKILL. 0.6.0 passes.

**Cause.** The runner found a pipe at the descriptor, and then copied what the number meant by then, a file on its own FUSE mount. Closing that copy waited for the runner's own answer. It copied by number once more, to find a socket's time-out.

**Fix.** The runner checks what it has copied, and looks again if that is another file. A second thread closes a wrong copy of a forwarded file, and the runner answers that close at once. The time-out comes from the copy that the splice already has.

**Test.** `test_a_dup2_beside_sendfile_does_not_hang_the_runner` in `spread.redirects` hung without the fix. If it fails, it aborts the runner's FUSE connection. The tester's case now hangs in none of 40 runs.

**Cost.** One more thread in each runner.

**Not mended.** These come from the code, and no run has shown them. A splice can still fail if its descriptor changes during each of 32 looks. The runner can still hang if it is killed, or starts a relay for a signal, in the instant when it has a wrong copy.

**Rejected.** `FOPEN_NOFLUSH` would lose the errors of `close`.
