# A subreaper got status 0 for a spread worker's orphan

**Found by** a model tester. This bug is open, and no fix was built.

**Cause.** Orphans stay on the worker's node. The subreaper adopts the stand-in's heir, which stands for them all and ends with 0.

**Untried.** An heir for each orphan, with that orphan's pid. It would have to be there before the worker's end shows.

**Test.** `test_a_subreaper_gets_the_status_of_a_workers_orphan` in `spread.differences` is expected to fail.

**Other leads of that tester,** each seen once and not followed up:

- SIGSTOP and SIGCONT for its group give a worker a SIGCHLD, and `si_uid` is the worker's user in place of the sender's.
- `fstatfs` of a forwarded file shows no free space.
- A `sendfile` of 1 GB ignored an alarm for 22 s, and one fails after the first thread's `pthread_exit`.
- Under `ulimit -n 6`, a worker gives status 125 where it should stay on its node.
- After giving up root, a worker cannot open a `/dev/stdout` of mode 666. `coredump_filter` is not carried.
