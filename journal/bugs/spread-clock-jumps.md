# A worker's monotonic clock jumped at a spread `exec`

**Found by** a model tester. A worker on a machine that had been up for ten days longer found its master's deadline ten days past.

**Cause.** It had its new machine's clocks.

**Fix.** The launch carries the stand-in's clocks and time of day. Unless it has the same kernel and offsets, the runner makes a time namespace in which they go on. A time namespace also marks a key space, so the warden takes this one as one more tag.

**Test.** `test_a_worker_keeps_its_clocks_and_its_key_space` in `spread.clocks`. Its machines are time namespaces; no two kernels were tried.

**Cost.** A namespace for each worker, and `CAP_SYS_TIME` for the agent. The clocks are only as close as the times of day. By reading, the shim takes two such workers to be in two key spaces when both open a named semaphore that a musl program has made, and refuses the second with a message.
